package io.freshet.gateway.system;

import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.gateway.transaction.TransactionFates;
import io.freshet.pgcatalog.Sheet;
import java.util.List;

/** The functions that give a transaction an id, and tell what became of one. */
final class TransactionFunctions {
    private TransactionFunctions() {}

    static void defineAll() {
        define("pg_current_xact_id", "pg_xact_status", SqlType.XID8);
        define("txid_current", "txid_status", SqlType.INT8);
    }

    private static void define(String current, String status, SqlType type) {
        SystemFunctions.defineWaiting(
                current,
                List.of(),
                type,
                (caller, job, _) -> caller.transaction().get().id(job).thenApply(TransactionFunctions::datum));
        SystemFunctions.define(
                current + "_if_assigned",
                List.of(),
                type,
                (caller, _) -> caller.transaction()
                        .get()
                        .assignedId()
                        .map(TransactionId::value)
                        .orElse(null));
        SystemFunctions.defineWaiting(status, List.of(type), SqlType.TEXT, (caller, job, arguments) -> {
            TransactionId id = new TransactionId(arguments.getFirst().word());
            return TransactionFates.of(caller.cluster(), job, id).thenApply(fate -> status(id, fate));
        });
    }

    private static Datum datum(TransactionId id) {
        return Sheet.datum(id.value());
    }

    private static Datum status(TransactionId id, Fate fate) {
        return switch (fate) {
            case COMMITTED -> Datum.of("committed");
            case ABORTED, ABORTED_AT_ITS_SOURCE -> Datum.of("aborted");
            case UNDECIDED -> Datum.of("in progress");
            case FORGOTTEN -> Datum.NULL;
            case UNISSUED ->
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "transaction ID " + Long.toUnsignedString(id.value()) + " is in the future");
        };
    }
}
