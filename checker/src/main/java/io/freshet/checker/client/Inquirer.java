package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Inquiries;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/** Asks a gateway for the outcome of each transaction whose id a writer kept, until it has been decided. */
final class Inquirer extends Client {
    Inquirer(Context context, int home) {
        super(context, "inquirer", home, Duration.ofSeconds(2));
    }

    @Override
    void takeTurn() throws SQLException {
        Pause.millis(100);
        Inquiries inquiries = context.judge().inquiries();
        for (Inquiries.Inquiry inquiry : inquiries.undecided().reversed()) {
            try (Statement sql = connection().createStatement();
                    ResultSet row = sql.executeQuery("SELECT pg_xact_status('" + inquiry.xid() + "')")) {
                inquiries.told(label(), inquiry, row.next() ? row.getString(1) : null);
            }
        }
    }
}
