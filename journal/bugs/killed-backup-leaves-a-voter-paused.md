# A killed backup left a voter paused

**How it showed.** After a SIGKILL of `backup` during its copy, the voter stayed stopped, and every later backup failed. It had been a suspect, and a tester who had not written the code showed it.

**Cause.** Only the command's own `finally` or shutdown hook sent SIGCONT.

**Fix.** A shell in a session of its own stops the voter, and wakes it when its input ends, which the kernel sees to however the command ends. The backup also fails now if the voter was woken during the copy.

**Test.** `NodeProcessesTest`. It uses the new interface, so it was not run without the fix. The tester's script failed before, and passes.

**Cost.** None measured. A SIGKILL of that shell too, as of a whole control group, still leaves the voter paused until `kill -CONT` with the pid from `status`.
