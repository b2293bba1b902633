# When wrong clocks are put right

**The problem.** If most clocks are hours ahead for long enough, `now()` in views follows them. [No node can tell that](bugs/lasting-clock-leap-leaves-now-behind.md) from a true leap. Once the clocks were put right,
those views [gave `55000`](bugs/readers-get-rows-of-a-future-now.md) until the clocks had reached their time, or until somebody had dropped every one of them and made it again.

`now()` and the frontier's `time` were one number. A frontier may never go back, so `now()` couldn't.

**The choice.** They are two numbers now, and a moment already had a place for each. Its own time is `now()`, and follows clocks that have been over 30 s behind it for 5 s, as far as most machines bear that out.
The frontier's entry goes on at a tenth of its pace, as it always did, until the clocks reach it. From then on the two are the same again. No entry stands for two times, so a frontier still names one answer.

| option | why not |
| --- | --- |
| A new incarnation of `time` | Readers would see a frontier go back. |
| An offset that is added for good | It needs a field in every moment, and the two numbers would never agree again. |
| Replacing the views | This was the first plan. But the operators take a clock that goes back as any other change, which `ViewFilesTest` has always done to them. A replacement would show readers the same rows, after a fill, and would have to be asked for by a gateway. An operator that one day forgets rows which time has passed will need it. |
| Leaving the moments' time alone, and adding a `now()` that follows the clocks beside it | Only a sketch. That number would need its own defence against a minority of wild clocks. |
| Going back for any leap | A step of a few seconds is common, and waiting it out keeps `now()` rising. |

**Two traps.**

- The clocks that set the time back may be the wrong ones. A day's leap forward is doubted for four minutes, with no error, so views would have been a day behind. A return as far as the frontier's entry is followed at once.
- Gateways refuse a moment that is ahead of the clocks. A subscriber or sink that resumes from such a moment must pass through later ones to reach the step back, and would have been refused until the clocks got there.
  So once time has gone back, only reads are refused them.

**Cost.** For as long as the clocks were ahead by, a frontier's `time` is later than `now()`, so waiting for it as a `min_frontier` doesn't wait for `now()`. Views give `55000` for about 5 s first, which ends their subscriptions.
Until the clocks are put right, views show the rows of the wrong time, as PostgreSQL would.

**Tests.** `ClockSimulationTest`, and the two scripts `clocks-that-are-all-wrong-leave-now-ahead` and `wild-clock-that-also-wrote-the-cluster-file-leaves-now-ahead`.
