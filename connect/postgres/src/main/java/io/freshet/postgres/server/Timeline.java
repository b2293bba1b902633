package io.freshet.postgres.server;

import io.freshet.connect.api.HistoryId;
import io.freshet.core.codec.Codec;

/** One history of one PostgreSQL cluster. A position means something only within it. */
public record Timeline(long systemId, int number) {
    private static final Codec<Timeline> CODEC = Codec.of(Timeline.class);

    public static Timeline of(HistoryId id) {
        return CODEC.decode(id.bytes());
    }

    public HistoryId toId() {
        return new HistoryId(CODEC.encode(this));
    }

    /** Whether a promotion has come between that timeline and this one. */
    public boolean isAfter(Timeline other) {
        return systemId == other.systemId && number > other.number;
    }
}
