# Where the time goes

## Questions for other machines

1. Does the main job work at full size, with 18 million real blocks on one side and on both, and where does its time go? One machine of 8 cores for each case.
2. Which of its figures change when each node has its own kernel and disk, with a network between? Two machines of 8 cores, with the floor there too.
