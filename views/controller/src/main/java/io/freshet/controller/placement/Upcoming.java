package io.freshet.controller.placement;

import io.freshet.core.codec.Tag;
import io.freshet.source.BigTransaction;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** A big change that is known before it takes effect, so that shadows can compute it ahead. */
public sealed interface Upcoming {
    /** A big transaction that has yet to commit. */
    @Tag(1)
    record Commit(String source, BigTransaction.Id id) implements Upcoming {
        @Override
        public String toString() {
            return "transaction " + id.start() + " of " + source;
        }
    }

    /** Many rows of a group's views change when {@code now()} reaches a time. The first moment from then on stands for the seal. */
    @Tag(2)
    record Midnight(long group, long atMicros) implements Upcoming {
        @Override
        public String toString() {
            return "what changes at " + Instant.EPOCH.plus(atMicros, ChronoUnit.MICROS);
        }
    }
}
