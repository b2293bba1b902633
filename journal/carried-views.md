# A costly view falls behind alone

## The problem

A group's views share one dataflow and one version. Renaming a seller whom 900,000 listings join put a five-row view of another table 4 to 6 s behind on
6 cores, and 38 s on 3. Eviction came after a second of one operator's time in one slice, which eight slices of 0.7 s each never reach. It did not
look at output at all, though the stores spent 13 to 19 CPU seconds on that step and the workers 5 to 7. And it could not come sooner, since an evicted view stood still for a whole fill.

## Options

| design | verdict |
| --- | --- |
| Two versions in one lease, and an operator that pauses in mid-step | Not built. Operators pass chunks as nested calls, so a pause needs a thread or a continuation. Worse, a paused join probes indexes that it shares with joins which have moved on. Every index would need versions, or every join a correction for the changes that it has yet to see. That taxes all steps for a rare one. |
| Sort views at compile time into those that can fan out and those that can't | Not built. Nearly every join of Lumen can, and two such views would still stall each other. |
| Fork the state when a step turns out to be long | The state is half updated by then, and a fork takes 0.2 s. |
| Small groups | [Measured before](group-size.md): a fifth more CPU at 60 views a group. |
| **The standby carries the view** | Built. |

The second copy of the state that the first design needs already exists: the standby has it, a quarter of a second behind, at a clean boundary. Leases were
already over sets of views, and a standby already hurries for views that have lost their holder. So the holder evicts after 0.1 s, or 6 MB of unexplained output, and the
standby doesn't evict while there is a holder. The stores did not change. In the publisher one line did: a run that holds some of the leases may leap over its own views' version.

What it costs: until the view's own group publishes, its neighbours' standby is behind by the costly step, and the view has no standby. If the holder is lost then, the
controller tells the standby to drop the view. With no standby, the limits are the old ones.

The new group's fill waits 3 s, so as not to take the cores from the costly step. At first the decision waited too. `SlowViewsTest` showed what that costs: if every worker restarts meanwhile,
nobody remembers the eviction. Now the group is logged at once, and only its orders are held back.

Output is weighed in range 0 and not in the slices. A slice would have to guess the whole from its part, which is 16 times too much for one hot key.

## Groups by tables

Views are linked by common tables, and each linked set of over 200,000 rows gets a group. The rest share one, since their fill is short. The size also has to be a 32nd of the sources' rows, so
1,900 tables can't make 1,900 groups. A cap by rank (the eight biggest) was dropped on paper: splitting the rest would find eight more, and merging would undo it.
Lumen's six groups are each one linked set, and stay as they are. Chorus gets one more, since its views of plays and of ratings share nothing.

## Who may slow writers

The owner's right to write the table is the agreement. An option on the view would have needed a rule for who may set it, which is that same right, and
every existing script of an administrator would have lost its back pressure. A definition records that it was written under the rule, so earlier ones keep their effect through the renewal after an upgrade.

Work is the clock's if operators that read it give eight times more extra rows than the tables do. Time can't be booked to the clock directly, since an exchange cuts the chain of calls.
