# Five voters

**The problem.** Three voters outlast one failure. With the cluster file edited to five, two could be killed, but one that came back stayed out for as long as the other was away: a returning
member waited for *every* peer. A third loss then stopped a group that had three of five running. And a running group could not change its size at all.

## Coming back without one of the four

Three reports of four hold whatever the returning member X has helped to commit or elect. They say nothing of a majority that the silent member U is still gathering. U may hold X's acknowledgement
of an entry, get a third copy after X has come back empty, and commit. X and the two that never saw the entry then elect a leader without it. A vote can be forgotten in the same way.

| Option | |
| --- | --- |
| Three reports, and nothing more | Wrong, as above. `FiveVotersTest` has the scene, with timeouts too long to save it. |
| Terms dealt out to the members, so that no two can win one | It ends double elections, but a vote is also a promise to refuse older leaders, and that is still forgotten. |
| All reporters first move to a term above any that U can have | It needs a bound on U's term, and a candidate whose election times out takes the next by itself. Each patch that we made to bound it left a longer story in which it failed. It also costs the group an election each time. |
| Every message names the restarts that its sender knows of | Sound, but it changes every message, and the counting inside the consensus library. |
| **The reporters give U nothing until it has given up its term** | Chosen. Two small messages, and an empty file so that a restart keeps it. A U that has been dead has nothing to give up, so the usual case costs nothing. |

A report from a folder that is known to be empty or damaged doesn't count toward the three. So two wiped disks wait for the one member that has a commit. Two *old copies*, while a third member is silent, are three faults, and can lose one.

## Growing

| Option | |
| --- | --- |
| The library's own changes of membership, through the log | Our log, checkpoints and catching up know nothing of such entries, and an old disk would bring an old membership back with it. |
| Three, four and five by rolling restarts | Two rounds of restarts, and an operator who must not hurry the second. |
| New shards of five, and drain the old | It works for the stores alone. |
| **The rule for coming back, used for the newcomers** | Chosen. A newcomer is a member with an empty disk, and a founder reports to it only once it counts among five. It costs one election. |

The price is that the newcomers copy their data after the change. Until they have, the group needs all three founders to commit. Letting them copy first would mend that, and was not built.

## What the tests found

- **A needless skip of positions.** Two newcomers and one wiped founder looked like three empty folders of five, so a source took itself for one that had lost its disks. A newcomer now counts only once it has been heard of as caught up.
- **Founders that all restart with their first cluster file** can't learn of the newcomers from a controller that needs them to have a leader. A newcomer now sends them its membership. This one was foreseen.
- Our first scene of the forgotten acknowledgement paused U, and passed with the rule switched off: U stepped down by its own timeout as it woke. Without the rule the present scene loses a commit. Sixty seeds of random faults never found that race.

With the rule, 500 seeds of each of the group's random tests passed.

## Under load

The question for a quiet machine was which part of `bench --scenario two-voters` is slow. Both runs had 40,000 commits a second and 12,000 subscribers on 32 cores. No answer was wrong, and both are void, since the driver was late.

| worst | freshness | commit |
| --- | --- | --- |
| Full size, the whole run | 1.6 s | 5.4 s |
| Half the rows: while the groups grew | 2.0 s (1,971 ms at most) | 1.6 s |
| ... ten seconds later, while the one disk took up to 0.9 s to sync beside checkpoints | 1.2 s | 2.3 s |
| ... when each group lost its leader and another voter | 0.33 s | 0.8 s |

The commits of the last three rows are each second's p99. So the loss is cheap. Growing is not, on one machine: all the new voters start, compile and copy beside the load. The full-size run's seconds were not kept, so its 5.4 s are not placed. [A later run](one-firm-on-machines.md#five-voters) placed them.
