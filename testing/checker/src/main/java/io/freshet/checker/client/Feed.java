package io.freshet.checker.client;

import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** An open subscription. */
interface Feed extends AutoCloseable {
    /** A closed frontier, the changes that led to it, and the lags that were reported since the last. */
    record Update(Frontier frontier, Rows changes, List<Lag> lags) {}

    /**
     * A notice of lag, and the monotonic times between which it was sent.
     *
     * @param millis empty if the gateway gives only a lower bound
     */
    record Lag(OptionalLong millis, long notBefore, long notAfter) {}

    /** What to subscribe to. */
    record Request(
            View view, @Nullable Integer branch, @Nullable Frontier after, int progressMillis, boolean wantsEveryStep) {
        String settings() {
            return "SET freshet.progress_interval = " + progressMillis
                    + (wantsEveryStep ? "; SET freshet.every_step = on" : "");
        }

        String sql() {
            return "SUBSCRIBE " + view.name()
                    + (branch == null ? "" : " WHERE branch = " + branch)
                    + (after == null ? "" : " AFTER '" + after + "'");
        }
    }

    Update next() throws SQLException, IOException;

    @Override
    void close();
}
