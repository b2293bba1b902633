package io.freshet.source.client;

import io.freshet.plan.Write;
import io.freshet.source.Operation;
import io.freshet.source.wire.WriterProtocol;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An operation of a transaction, as it is kept for sending again.
 *
 * @param digest of the effect that the caller was given, or null if there has been none yet
 * @param undo null unless it fails, or starts or ends a stretch that was rolled back
 */
record Recorded(Operation operation, @Nullable Long digest, WriterProtocol.@Nullable Undo undo) {
    private static final int BYTES_PER_STEP = 128;
    private static final int BYTES_PER_VALUE = 16;

    /** This step, with more rolled-back stretches starting and ending at it. */
    Recorded within(int opens, int closes) {
        WriterProtocol.Undo old = Objects.requireNonNullElse(undo, WriterProtocol.Undo.NONE);
        return new Recorded(
                operation, digest, new WriterProtocol.Undo(old.opens() + opens, old.fails(), old.closes() + closes));
    }

    /** About how much it takes, in memory or in a message. */
    long byteSize() {
        return BYTES_PER_STEP
                + switch (operation) {
                    case Operation.Change change ->
                        change.parameters().length + valueCount(change.write()) * BYTES_PER_VALUE;
                    case Operation.Load load -> load.rows().byteSize();
                    case Operation.Read read -> read.parameters().length;
                    case Operation.Drop _, Operation.Alter _, Operation.Fence _ -> 0;
                };
    }

    /** How many expressions an INSERT lists, which is what can make a statement big. */
    static long valueCount(Write write) {
        return switch (write) {
            case Write.Insert insert ->
                (long) insert.rows().size() * insert.table().columns().size();
            case Write.Upsert upsert -> valueCount(upsert.insert());
            case Write.Returning returning -> valueCount(returning.write());
            case Write.Update _, Write.Delete _, Write.Truncate _ -> 0;
        };
    }
}
