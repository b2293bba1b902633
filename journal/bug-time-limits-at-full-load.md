# Time limits that are missed at full load (open)

Scripts: `rolling-restart-puts-views-behind`, `big-copy-puts-views-behind`, `exploding-join-puts-views-behind`, `three-failures-recover-slowly`, `writes-resume-late`.

**How they show.** Each script has the figures of `6086a119`. [The worst moments](worst-moments.md) has what is known of their causes.

**Tried.** Nothing since that commit.

**Tests.** `bugs/timed/`. Each needs a whole machine for minutes, so `./check` only names them. They have not been run yet.
