package io.freshet.gateway.query;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.plan.KeyEncoder;
import io.freshet.source.Operation;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a write finds in its table under the keys that its query gives. It counts as one more read at the primary: the commit validates
 * it, and it must be of one moment with the query's inputs.
 */
public final class FoundRows {
    /** Their hashes take about 4 MB. */
    private static final int KEYS_PER_CHECK = 1 << 18;

    /** A step costs more than a lookup, but each row that a read finds is compared with all its keys. */
    private static final int KEYS_PER_READ = 16;

    private final Lookup lookup;
    private final Operation.Scan ofOneKey;
    private final Operation.Scan ofManyKeys;
    private final List<Datum[]> unread = new ArrayList<>();
    private final KeyEncoder encoder;
    private final PrimaryAtMoment agreement;
    private final Basis basis;
    private final LongSet unchecked = new LongOpenHashSet();

    /** A query with calls that have effects reads its inputs in earlier runs than the one whose rows are written. */
    private static final class Expected {
        @Nullable
        FoundRows rows;
    }

    private FoundRows(Lookup lookup, PrimaryAtMoment agreement, Basis basis) {
        this.lookup = lookup;
        this.ofOneKey = lookup.scan(1);
        this.ofManyKeys = lookup.scan(KEYS_PER_READ);
        this.encoder = KeyEncoder.ofPrimaryKey(lookup.table());
        this.agreement = agreement;
        this.basis = basis;
    }

    /** Notes that a write's query has read inputs elsewhere than at the written source's primary. */
    static void expect(Job job, Lookup lookup, PrimaryAtMoment agreement, Basis basis) {
        FoundRows earlier = take(job, lookup);
        job.local(Expected.class, Expected::new).rows =
                new FoundRows(lookup, agreement, earlier == null ? basis : basis.and(earlier.basis));
    }

    /** Those of the write whose query has just run, or null if nothing need be checked. */
    public static @Nullable FoundRows take(Job job, CompiledQuery query) {
        return query.lookup == null ? null : take(job, query.lookup);
    }

    private static @Nullable FoundRows take(Job job, Lookup lookup) {
        Expected expected = job.local(Expected.class, Expected::new);
        FoundRows rows = expected.rows;
        expected.rows = null;
        return rows != null && rows.lookup.equals(lookup) ? rows : null;
    }

    /** Notes one of the query's rows. */
    public void add(RowReader row) {
        Datum[] key = values(row, lookup.key());
        unchecked.add(encoder.ofValues(key).hash());
        unread.add(key);
    }

    /** The reads that must run before the writes of the rows that have been added since the last call. */
    public List<Operation> takeReads(long nowMicros) {
        List<Operation> reads = new ArrayList<>();
        for (int first = 0; first < unread.size(); ) {
            int keys = unread.size() - first < KEYS_PER_READ ? 1 : KEYS_PER_READ;
            RowBuilder parameters = new RowBuilder();
            unread.subList(first, first + keys).stream()
                    .flatMap(Arrays::stream)
                    .forEach(part -> part.addTo(parameters));
            reads.add(new Operation.Read(keys == 1 ? ofOneKey : ofManyKeys, parameters.toBytes(), nowMicros, true));
            first += keys;
        }
        unread.clear();
        return reads;
    }

    /** Whether it is time for a {@link #check}, though more rows follow. */
    public boolean areMany() {
        return unchecked.size() >= KEYS_PER_CHECK;
    }

    /** Fails with 40001 unless the reads so far, which must have run, are of one moment with the query's inputs. */
    public CompletableFuture<Done> check() {
        if (unchecked.isEmpty()) {
            return Futures.done();
        }
        return Futures.andFinally(
                agreement.check(List.of(lookup.ofAllKeys()), this::isUnchecked, basis), unchecked::clear);
    }

    private boolean isUnchecked(RowReader stored) {
        return unchecked.contains(
                encoder.ofValues(values(stored, lookup.table().primaryKey())).hash());
    }

    private static Datum[] values(RowReader row, List<Integer> places) {
        return places.stream()
                .map(place -> Datum.decode(row.data(), row.start(place)))
                .toArray(Datum[]::new);
    }
}
