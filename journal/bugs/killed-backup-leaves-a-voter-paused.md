# A killed backup left a voter paused

**How it showed.** After a SIGKILL of `backup` during its copy, the voter stayed stopped, and every later backup failed. It had been a suspect, and a tester who had not written the code showed it.

**Cause.** Only the command's own `finally` or shutdown hook sent SIGCONT.

**Fix.** A shell in a session of its own stops the voter, and wakes it when its input ends, which the kernel sees to however the command ends. The backup also fails now if the voter was woken during the copy.

**Test.** `NodeProcessesTest`. It uses the new interface, so it was not run without the fix. The tester's script failed before, and passes.

**Cost.** None measured.

## Killed together with its shell

A SIGKILL of that shell too, as of a whole control group, still left the voter paused. A model reading this page listed it. No helper process can outlive that, so the shell is gone, and the kernel wakes the voter:
the command holds a pipe whose ends send it SIGCONT when they close (`ProcessStop`). Having the node's keeper do it was rejected, since agents' nodes have none.

The script and the test now kill the command's descendants first.
