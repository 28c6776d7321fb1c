# N36: Failures of the last fresh seeds, which have not been analysed

Status: open
Found by: the simulator, from seed 27,000,000 on at e6ef57f, and from 28,000,000 on at 4f0aba3.

## How it showed

| Story | What the oracle says |
|---|---|
| `open/accept-on-a-failed-disk-beside-a-restored-peer` | It is grave. A machine is rolled back to before a sale, the only disk that has the sale fails, and `accept` is refused there. The restored node says that it is current. The oracle is known to act on an `accept` that was refused, so this may be its mistake |
| `open/a-loss-is-forgotten-after-a-power-loss` | It is grave. After a rollback a node has reported a loss, loses power a moment later, and no longer reports it. Four of 40,000 schedules with restores failed so |
| `open/a-copy-reads-old-data-after-two-promotions` | It is grave. After two forced promotions within milliseconds, a copy reads older data in a block that its side wrote. It fails with 5 of its 64 seeds |
| `closed-without-cause-after-a-rollback` | A connection is closed without need |
| `loses-the-hold-without-cause` | A client is fenced without need, after another client of its node has left. No fault is needed |
| `two-restores-around-a-broken-disk` | It was grave at e6ef57f, and passes since e070f99. Nobody has shown that it is fixed and not hidden |

Four ordinary seeds (27022265, 27022761, 27026582 and 27038562) also reported a false loss, three of them with a needless copy. The two that were shrunk have a history of eight generations, and still fail with 1 to 3 of their 64 seeds, which is too seldom for a test.

## What is left

All of it. `every_open_story_still_shows_a_grave_failure` expects the three in `open` to fail, and `no_story_fails_unless_it_is_listed_with_that_lesser_failure` the next two.
