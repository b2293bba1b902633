package io.freshet.mirror.follow;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.store.rows.RowSum;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds up the parts of a big step on the pool. Few of their rows repeat, so it compares hashes first, in slices, and adds up only the
 * rows whose hashes met.
 */
final class ParallelSum {
    private static final int SLICES = 8;

    /** A part's rows that no other has, and its others by slice. */
    private record Sifted(RowBatch single, List<RowBatch> repeated) {}

    private ParallelSum() {}

    /** Gives each row once, and none with a count of zero. No part may have such a count. */
    static void of(Env env, List<RowBatch> parts, Consumer<List<RowBatch>> done) {
        inParallel(
                env,
                parts.size(),
                part -> hashesOf(parts.get(part)),
                hashes -> inParallel(
                        env,
                        SLICES,
                        slice -> repeatedIn(hashes, slice),
                        repeated -> inParallel(
                                env,
                                parts.size(),
                                part -> sift(parts.get(part), hashes.get(part), repeated),
                                sifted -> addUp(env, sifted, done))));
    }

    private static void addUp(Env env, List<Sifted> parts, Consumer<List<RowBatch>> done) {
        inParallel(
                env,
                SLICES,
                slice -> RowSum.of(
                        parts.stream().map(part -> part.repeated.get(slice)).toList()),
                sums -> done.accept(Stream.concat(
                                parts.stream().map(Sifted::single),
                                sums.stream().flatMap(List::stream))
                        .filter(rows -> !rows.isEmpty())
                        .toList()));
    }

    private static long[] hashesOf(RowBatch part) {
        long[] hashes = new long[part.size()];
        RowBatch.Cursor row = part.cursor();
        for (int i = 0; row.next(); i++) {
            hashes[i] = Slice.of(row).hash();
        }
        return hashes;
    }

    private static LongSet repeatedIn(List<long[]> parts, int slice) {
        LongSet seen = new LongOpenHashSet(
                parts.stream().mapToInt(hashes -> hashes.length).sum() / (SLICES - 1));
        LongSet repeated = new LongOpenHashSet();
        for (long[] hashes : parts) {
            for (long hash : hashes) {
                if (sliceOf(hash) == slice && !seen.add(hash)) {
                    repeated.add(hash);
                }
            }
        }
        return repeated;
    }

    private static Sifted sift(RowBatch part, long[] hashes, List<LongSet> repeatedHashes) {
        LongPredicate repeats = hash -> repeatedHashes.get(sliceOf(hash)).contains(hash);
        if (Arrays.stream(hashes).noneMatch(repeats)) {
            return new Sifted(part, Collections.nCopies(SLICES, RowBatch.EMPTY));
        }
        RowBatch.Builder single = RowBatch.builder();
        List<RowBatch.Builder> repeated =
                Stream.generate(RowBatch::builder).limit(SLICES).toList();
        RowBatch.Cursor row = part.cursor();
        for (int i = 0; row.next(); i++) {
            if (repeats.test(hashes[i])) {
                repeated.get(sliceOf(hashes[i])).add(row);
            } else {
                single.add(row);
            }
        }
        return new Sifted(
                single.build(), repeated.stream().map(RowBatch.Builder::build).toList());
    }

    private static int sliceOf(long hash) {
        return (int) hash & (SLICES - 1);
    }

    private static <T> void inParallel(Env env, int tasks, IntFunction<T> task, Consumer<List<T>> done) {
        List<Supplier<List<T>>> shares = IntStream.range(0, SLICES)
                .<Supplier<List<T>>>mapToObj(
                        share -> () -> IntStream.range(share * tasks / SLICES, (share + 1) * tasks / SLICES)
                                .mapToObj(task)
                                .toList())
                .toList();
        env.compute(
                Pool.Priority.PROMPT,
                shares,
                results -> done.accept(results.stream().flatMap(List::stream).toList()));
    }
}
