# A resync at the disk's speed

One question was written down before any machine was borrowed: how long do the resync and the fetch of 18 million blocks take now, on the kind of machine
on which they took 983 s and over 1,166 s, and where does their time go? No machine at hand is both quiet and free for that long.
