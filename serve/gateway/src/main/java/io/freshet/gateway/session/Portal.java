package io.freshet.gateway.session;

import io.freshet.expr.Datum;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.wire.Formats;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and how far it has run. A cursor is a portal that DECLARE has started. */
final class Portal {
    /** How long a portal lasts, unless it is closed. */
    enum Life {
        /** Until its transaction ends. */
        TRANSACTION,
        /** Until the session ends, provided that its transaction commits. */
        HOLD_IF_COMMITTED,
        /** Until the session ends. */
        SESSION
    }

    final PreparedStatement statement;
    final List<Datum> parameters;
    final Formats formats;
    Life life = Life.TRANSACTION;
    boolean started;

    /** About the memory that its parameters and rows take. */
    long bytes;

    /** How many portals its session had added before it. */
    long number;

    Result.@Nullable Rows rows;

    /** What its query met when it was started ahead, which is for its Execute to report. */
    @Nullable
    Throwable failure;

    Portal(PreparedStatement statement, List<Datum> parameters, Formats formats) {
        this.statement = statement;
        this.parameters = parameters;
        this.formats = formats;
    }

    /** Makes it outlive the transaction that has just committed with these settings. */
    void hold(Settings settings) {
        life = Life.SESSION;
        if (rows != null && rows.zoned() != null) {
            rows.zoned().hold(settings);
        }
    }

    void close() {
        if (rows != null) {
            rows.cursor().close();
        }
    }
}
