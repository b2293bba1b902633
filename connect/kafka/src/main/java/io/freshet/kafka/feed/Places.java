package io.freshet.kafka.feed;

import io.freshet.connect.api.Cursor;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Since;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The log's cursor.
 *
 * @param resyncs the source's count of these when its topics were last checked
 * @param tables by their ids
 * @param copies the id of each, by its relation
 * @param mayHaveParts whether the tables may have part of a transaction
 * @param expiring the relations of the upsert tables whose rows may ever have expired
 */
public record Places(
        long resyncs,
        Map<Long, Place> tables,
        Map<Long, Long> copies,
        @Since(8) @Nullable Boolean mayHaveParts,
        @Since(8) @Nullable List<Long> expiring) {
    private static final Codec<Places> CODEC = Codec.of(Places.class);

    public static Places of(Cursor cursor) {
        return CODEC.decode(cursor.bytes());
    }

    static Places none(long resyncs) {
        return new Places(resyncs, Map.of(), Map.of(), null, null);
    }

    /** Whether a table has read all up to an offset. */
    public boolean hasPassed(long relation, int partition, long offset) {
        Place place = tables.get(copies.getOrDefault(relation, relation));
        return place != null && place.loss() == null && place.of(partition).next() > offset;
    }

    /** Whether it has the same losses, and has used up the same RESYNCs. */
    boolean stopsAs(Places other) {
        return resyncs == other.resyncs && losses().equals(other.losses());
    }

    private Map<Long, Place.Loss> losses() {
        Map<Long, Place.Loss> losses = new HashMap<>();
        tables.forEach((id, place) -> {
            if (place.loss() != null) {
                losses.put(id, place.loss());
            }
        });
        return losses;
    }

    Cursor toCursor() {
        return new Cursor(CODEC.encode(this));
    }
}
