package io.freshet.sinks.run;

import io.freshet.catalog.SinkDef;
import io.freshet.sql.ast.SinkStatement;
import java.time.Duration;
import java.util.Map;

/** Every kind of target. */
public interface Targets {
    /** Reads a statement's options and seals their passwords, or refuses them with a {@code SqlException}. */
    SinkDef.Destination parse(SinkStatement.Into kind, Map<String, String> options);

    /**
     * A connection that is made at its first call.
     *
     * @param patience how long the server may stay silent when it owes an answer
     */
    Target open(SinkDef.Destination destination, SinkColumns columns, Duration patience);

    /**
     * Fences a sink that has ended, ends its transaction and throws away its unfinished load, unless a later sink has claimed the target.
     * It makes nothing that is missing. It blocks.
     */
    void release(SinkDef.Destination destination, Holder released, Duration patience) throws TargetException;

    /** Lets others write what a dropped sink has written, unless a later sink has claimed the target. It follows the release, and blocks. */
    default void leave(SinkDef.Destination destination, Holder dropped, Duration patience) throws TargetException {}

    /** Whether a sink that this login's claims don't fence has a transaction open on the target. It blocks. */
    default boolean hasUnfencedWriter(SinkDef.Destination destination, Duration patience) throws TargetException {
        return false;
    }
}
