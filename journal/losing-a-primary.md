# Losing a primary at twice Lumen

## The problem

At 80,000 commits a second, commits stayed slow for 45 to 70 s after a primary was killed, or for good. With voters' tables back on the heap that fell to 3 or 4 s, and the worst commit stayed at 2.5 s.
Every writer should resume within 1 s, and commits' p99 be under 100 ms again within 2 s.

## What we had wrong

- **The tables were not on the heap.** At this size `shipments` takes more than the 790 MB that a voter may keep, so it spills whatever the voter wishes. The primary looked its rows up in RocksDB on its one loop.
- **The worst commit is not the primary's.** It comes at the gateway's kill, and is the 2 s for which the driver must doubt a commit whose connection broke.
- **The election is not slow.** It takes 10 to 30 ms once a follower has noticed.
