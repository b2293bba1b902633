# A write that joins a source that is away waits without a word (open)

Script: `hang/write-that-joins-a-source-that-is-away-waits-without-a-word`. Found by a tester who had not written the code, while trying [the fix for orphans](bug-transaction-that-writes-sees-orphans.md).

**How it shows.** A lone `INSERT ... SELECT` joins a table of its own source with one view of a source whose voters are paused. It waits until `statement_timeout`. Before that fix it took the view's last rows at once.

**Cause.** It now needs a moment of both sources, without which it could commit a state that never existed. The moment's `40001` names the cause, but a lone statement is run again after every conflict.

**Tried.** Nothing. Going back to the view's last rows would bring the wrong answer back.
