package io.freshet.source.expiry;

import io.freshet.catalog.ExpiryRule;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.KeyEncoder;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Database;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds rows that expire to the totals of one rollup. */
final class Folding {
    /** A captured key that starts with NULL is taken for one of a partition. No value is an error. */
    private static final SqlError BEFORE_NULL = new SqlError(SqlState.DATA_EXCEPTION, "");

    private static final int MOST_ROW_BYTES = 1 << 20;

    /** With a row of the greatest size, a step still fits in one entry of the log. */
    private static final int MOST_STEP_BYTES = 16 << 20;

    /** A step must be tried with fewer rows. */
    static final class TooMuch extends RuntimeException {
        private static final long serialVersionUID = 1;

        private TooMuch() {
            super(null, null, false, false);
        }
    }

    private final TableDef table;
    private final Evaluator where;
    private final List<Evaluator> values;
    private final List<Evaluator> merges;
    private final int[] merged;
    private final KeyEncoder keys;
    private final RowBuilder row = new RowBuilder();

    /** @param stored its row so far, if it has one */
    private record Group(@Nullable Slice stored, List<Datum> totals) {}

    /** Whether each of some rows counts in the rollup, and with which values. */
    record Shares(Vector counts, List<Vector> values) {}

    Folding(ExpiryRule.Totals totals) {
        this.table = totals.table();
        this.where = Evaluator.compile(totals.rollup().where());
        this.values = totals.rollup().values().stream().map(Evaluator::compile).toList();
        this.merges = totals.rollup().merges().stream().map(Evaluator::compile).toList();
        this.merged = IntStream.range(0, values.size())
                .filter(column -> !table.primaryKey().contains(column))
                .toArray();
        this.keys = KeyEncoder.ofPrimaryKey(table);
    }

    /**
     * The share of each row by itself, or nothing for one that passes a limit. It reads no table, so another thread may run it while the loop leaves
     * this rollup alone.
     */
    List<Optional<Shares>> evaluateEach(Vector[] columns, int count, Supplier<Effort> efforts) {
        List<Optional<Shares>> rows = new ArrayList<>();
        long room = MOST_STEP_BYTES;
        for (int at = 0; at < count; at++) {
            int only = at;
            Vector[] one =
                    Stream.of(columns).map(column -> column.repeat(only, 1)).toArray(Vector[]::new);
            Optional<Shares> share = guarded(efforts.get(), () -> evaluate(one, 1))
                    .map(found -> new Shares(
                            copyOf(found.counts),
                            found.values.stream().map(Folding::copyOf).toList()));
            long bytes = share.stream()
                    .flatMap(found -> found.values.stream())
                    .mapToLong(value -> value.heap().length)
                    .sum();
            rows.add(bytes <= room ? share : Optional.empty());
            room -= bytes <= room ? bytes : 0;
        }
        return rows;
    }

    /** A value may lie in the buffer of all that it was computed from. */
    private static Vector copyOf(Vector value) {
        Vector copy = new Vector(1);
        Datum.of(value, 0).setIn(copy, 0);
        return copy;
    }

    /** Its changes are for all rows but the {@code failed}. If it has to add to those, they are void. */
    Step begin(Database database, BitSet failed, RowBuilder changes) {
        return new Step(database, failed, changes);
    }

    /** The totals that one commit changes. */
    final class Step {
        private final Database database;
        private final BitSet failed;
        private final RowBuilder changes;
        private final Map<Slice, Group> groups = new LinkedHashMap<>();
        private long bytes;

        private Step(Database database, BitSet failed, RowBuilder changes) {
            this.database = database;
            this.failed = failed;
            this.changes = changes;
            this.bytes = changes.length();
        }

        /** @throws TooMuch if these rows together pass a limit */
        void addAll(Vector[] columns, int count, Effort effort) {
            if (!guarded(effort, () -> add(evaluate(columns, count), 0, count)).orElse(false)) {
                throw new TooMuch();
            }
        }

        /** A row fails if it has no share, or passes a limit. */
        void addEach(List<Optional<Shares>> rows, Effort effort) {
            for (int at = failed.nextClearBit(0); at < rows.size(); at = failed.nextClearBit(at + 1)) {
                int only = at;
                if (!rows.get(at)
                        .flatMap(share -> guarded(effort, () -> add(share, only, 1)))
                        .orElse(false)) {
                    failed.set(at);
                }
            }
        }

        void end() {
            groups.forEach((key, group) -> {
                Slice total = Slice.of(Datum.toRow(group.totals));
                if (!total.equals(group.stored)) {
                    Changes.append(changes, table.id(), key, group.stored, total);
                }
            });
        }

        /** Whether there was room for them. */
        private boolean add(Shares shares, int first, int count) {
            Vector counts = shares.counts;
            List<Vector> given = shares.values;
            for (int at = 0; at < count && bytes <= MOST_STEP_BYTES; at++) {
                if (!failed.get(first + at)
                        && (counts.isError(at) || (Evaluator.isTrue(counts, at) && !add(given, at)))) {
                    failed.set(first + at);
                }
            }
            return bytes <= MOST_STEP_BYTES;
        }

        private boolean add(List<Vector> given, int at) {
            row.clear();
            for (Vector column : given) {
                if (column.isError(at)) {
                    return false;
                }
                row.add(column, at);
            }
            if (row.length() > MOST_ROW_BYTES) {
                return false;
            }
            Slice key = keyOf(Slice.of(row));
            Group group = groups.get(key);
            if (group == null) {
                Slice stored = database.table(table.id()).get(key);
                group = new Group(
                        stored, new ArrayList<>(Datum.fromRow(stored == null ? row.toBytes() : stored.toBytes())));
                groups.put(key.copy(), group);
                bytes += key.length() + row.length() + (stored == null ? 0 : 2L * stored.length());
                if (stored == null) {
                    return true;
                }
            } else {
                // A total can grow to the width of any of its rows.
                bytes += row.length();
            }
            return merge(group.totals, given, at);
        }
    }

    private Shares evaluate(Vector[] columns, int count) {
        return new Shares(
                where.evaluate(columns, count),
                values.stream().map(value -> value.evaluate(columns, count)).toList());
    }

    /** Nothing that a user's expression throws may stop the node, since it would stop each voter in turn. */
    private static <T> Optional<T> guarded(Effort effort, Supplier<T> work) {
        try {
            return effort.ifLight(() -> Allowance.within(work));
        } catch (SqlException | StackOverflowError _) {
            return Optional.empty();
        }
    }

    private boolean merge(List<Datum> totals, List<Vector> given, int at) {
        Datum[] sums = new Datum[merged.length];
        for (int i = 0; i < merged.length; i++) {
            Vector[] pair = {new Vector(1), given.get(merged[i]).repeat(at, 1)};
            totals.get(merged[i]).setIn(pair[0], 0);
            sums[i] = Datum.of(merges.get(merged[i]).evaluate(pair, 1), 0);
            if (sums[i] instanceof Datum.Failure) {
                return false;
            }
        }
        for (int i = 0; i < merged.length; i++) {
            totals.set(merged[i], sums[i]);
        }
        return true;
    }

    private Slice keyOf(Slice total) {
        Slice key = keys.ofRow(total);
        return table.isDeclared() && key.data()[key.offset()] == RowFormat.NULL
                ? Slice.of(new RowBuilder().addError(BEFORE_NULL).addEncoded(key.data(), key.offset(), key.length()))
                : key;
    }
}
