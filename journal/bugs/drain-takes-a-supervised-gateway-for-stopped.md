# `drain` took a supervised gateway for stopped

A model testing the operator's tools found it. By reading, 0.4.0 has it too.

**How it showed.** A cut-off gateway that `freshet node` ran was drained without `--stopped`. It served on, with revoked rights, and two sessions held one advisory lock.

**Cause.** A gateway counted as ended if its folder was there and no pid file named a process. `freshet node` writes none.

**Fix.** It counts as ended only if the command can also bind its ports. That fails too where the folder is a copy from another machine.

**Rejected.** Asking it for its status, as the finder suggested: a paused gateway doesn't answer, and wakes later. Trying its folder's lock would have missed the copy.

**Test.** The script of this name, and `StandInsTest.aGatewayThatIsCutOffAndHasNoKnownProcessIsNotTakenForStopped`.

**Cost.** If another program has taken a stopped gateway's port, its drain needs `--stopped`.
