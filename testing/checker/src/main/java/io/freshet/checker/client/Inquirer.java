package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Inquiries;
import io.freshet.checker.model.Table;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Asks a gateway for the outcome of each transaction whose id a writer kept, until it has been decided. */
final class Inquirer extends Client {
    /** A gateway that answers sooner has not given up on a quorum, and has no excuse. */
    private static final Duration WAIT_FOR_QUORUM = Duration.ofMillis(500);

    Inquirer(Context context, int home) {
        super(context, "inquirer", home, Duration.ofSeconds(2));
    }

    @Override
    void takeTurn() throws SQLException {
        Pause.millis(100);
        Inquiries inquiries = context.judge().inquiries();
        for (Inquiries.Inquiry inquiry : inquiries.undecided().reversed()) {
            long askedAt = System.nanoTime();
            String status = ask(inquiry);
            boolean hasWaited = System.nanoTime() - askedAt > WAIT_FOR_QUORUM.toNanos();
            if (Inquiries.IN_PROGRESS.equals(status) && inquiry.isAcknowledged() && hasWaited) {
                // A cut-off gateway can't tell that from a source with no quorum. This read shows that it isn't.
                Reader.query(
                        connection(),
                        "SELECT count(*) FROM "
                                + Table.WRITERS.in(inquiry.ledger().source()));
                status = ask(inquiry);
            }
            inquiries.told(label(), inquiry, status);
        }
    }

    private @Nullable String ask(Inquiries.Inquiry inquiry) throws SQLException {
        try (Statement sql = connection().createStatement();
                ResultSet row = sql.executeQuery("SELECT pg_xact_status('" + inquiry.xid() + "')")) {
            return row.next() ? row.getString(1) : null;
        }
    }
}
