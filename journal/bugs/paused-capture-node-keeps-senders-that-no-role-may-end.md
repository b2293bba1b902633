# A paused capture node kept the WAL senders that its successor could not end

**Found by** a model reading [the earlier fix's limits](paused-capture-node-keeps-its-other-sessions.md). `hang/paused-capture-node-keeps-senders-that-no-role-may-end` shows it.

**Cause.** Every transaction has had a limit of the server's own since copies go by chunks, so no lock or snapshot is kept for ever. But a session that is idle outside a transaction was ended only by the next leader.
That can't if the role may not, or the session has no mark yet.

**Fix.** A leader's WAL sender logs in with an `idle_session_timeout` of 20 s. The statement that marks it lifts that, if the role has the rights to end it.

**Test.** `LeaderMarkTest.onlyASenderThatTheNextLeaderCanEndMayIdleForEver`.

**Cost.** Under such a role, a source with no changes and no controller connects again after 20 s.

The script now takes each of the three rights away in turn. The third showed [another bug](source-never-starts-if-its-role-may-not-end-sessions.md).
