# One wild clock of two threw now() ahead

Script: `hang/one-wild-clock-of-two-leaves-now-ahead`. Found by a tester who had not written the code. It was caused by the fix for
[a slow machine that held time back](lasting-clock-leap-leaves-now-behind.md), which gave every tie among the machines to the voters.

**How it showed.** Of two machines, the controller's was an hour ahead for 45 s. `now()` in views took that time, and kept it.

**Fix.** A tie goes to the voters only for a new cluster's first time, which no view has read. After that it holds a leap back.

**Test.** `MachineClocksTest.aTieGoesToTheVotersAtFirstAndHoldsBackALeap`.

**Cost.** While half the machines' clocks are slow, a true leap is followed only as far as theirs, and so is an outage that ended in a reboot. `waiting_for` says so, and it ends when they are set.
