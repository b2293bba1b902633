package io.freshet.gateway.session;

import io.freshet.gateway.activity.Activity;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.net.Delivery;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.query.OwnCommits;
import io.freshet.gateway.settings.Settings;

/**
 * All that a session knows from one transaction to the next. It passes whole from loop to loop, where a {@link Session} is made anew
 * around it, so whatever must outlive a transaction belongs here.
 */
record SessionFacts(
        Inbox inbox,
        Output output,
        User login,
        Settings settings,
        Activity activity,
        PreparedStatements prepared,
        Habit habit,
        OwnCommits ownCommits,
        UnansweredCommit unanswered,
        Acknowledgements acknowledgements) {
    /** Those of a client that has just logged in. */
    SessionFacts(SqlServer server, Inbox inbox, Output output, User login, Settings settings, Activity activity) {
        this(
                inbox,
                output,
                login,
                settings,
                activity,
                new PreparedStatements(server.statements()),
                new Habit(),
                new OwnCommits(),
                new UnansweredCommit(),
                new Acknowledgements(
                        () -> Delivery.of(inbox.channel), server.cluster().env().nanoTime()));
    }
}
