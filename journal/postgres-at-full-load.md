# PostgreSQL sources at 40,000 commits a second

## The question

`bench --postgres --hold` had a p99 of 1.5 and 2.4 s in two runs of `1f468dc9`, and 0.47 s in a third that made only 32,000 commits a second. The nodes took under 8 cores.
Which of the standby's replay, its sender, the hold and capture has the time? That needs the servers' wait events and each thread's time in the run queue during a full-size run,
and so one quiet machine of 32 cores on which profiles can be taken.
