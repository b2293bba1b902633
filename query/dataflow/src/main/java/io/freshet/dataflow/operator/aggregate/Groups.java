package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.Columns;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Touched;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The groups of one aggregation and their accumulators. Folds that can share an accumulator, like min and max, do. */
public final class Groups {
    /** The slot of a group's number of rows. */
    static final int ROWS = 0;
    /** The slot that says whether the group changed in this step. */
    static final int DIRTY = 1;

    private enum Method {
        COUNT(Count.WORDS),
        TOTAL(Count.WORDS),
        SUM(Sum.WORDS),
        WORD_EXTREMES(WordExtremes.WORDS),
        EXTREMES(0),
        RUNNING_EXTREMES(RunningExtremes.WORDS),
        SPREAD(Spread.WORDS),
        LIST(0),
        PERCENTILES(Percentiles.WORDS),
        MODE(0);

        private final int words;

        Method(int words) {
            this.words = words;
        }
    }

    private record Need(Method method, List<Integer> columns, List<SortKey> order) {
        ValueOrder valueOrder(SqlType type) {
            return ValueOrder.of(type, order.getFirst().descending(), false);
        }
    }

    private final KeyedTable table;
    private final Fold[] folds;
    private final Argument[] arguments;
    /** For each fold, where its result comes from; null for {@code count(*)}. */
    private final @Nullable Argument[] sources;

    public Groups(List<Fold> folds, List<SqlType> types, boolean onlyGrows, StateStore store) {
        this(folds, types, onlyGrows, 0, store);
    }

    /** Each entry has so many words after {@link #DIRTY} for its owner. */
    Groups(List<Fold> folds, List<SqlType> types, boolean onlyGrows, int ownWords, StateStore store) {
        List<Need> needs = folds.stream()
                .filter(fold -> !fold.countsRows())
                .map(fold -> need(fold, types, onlyGrows))
                .distinct()
                .toList();
        int slot = DIRTY + 1 + ownWords;
        this.table = store.table(
                slot + needs.stream().mapToInt(need -> need.method.words).sum());
        this.folds = folds.toArray(Fold[]::new);
        this.arguments = new Argument[needs.size()];
        for (int i = 0; i < arguments.length; i++) {
            Need need = needs.get(i);
            List<SqlType> own = need.columns.stream().map(types::get).toList();
            arguments[i] = new Argument(
                    table, Columns.toArray(need.columns), accumulator(need, own, table, slot, store), store);
            slot += need.method.words;
        }
        this.sources = new Argument[folds.size()];
        for (int i = 0; i < sources.length; i++) {
            Fold fold = folds.get(i);
            sources[i] = fold.countsRows() ? null : arguments[needs.indexOf(need(fold, types, onlyGrows))];
        }
    }

    public KeyedTable table() {
        return table;
    }

    /** Finds or adds the group of each row's key. One that is new to {@code touched} is added to it, once {@code note} has seen it. */
    void find(PackedRows keys, int size, int[] groups, Touched touched, IntConsumer note) {
        table.makeRoom();
        table.prefetch(keys.hashes(), size);
        for (int row = 0; row < size; row++) {
            if (row > 0 && keys.sameKey(row - 1, row)) {
                groups[row] = groups[row - 1];
                continue;
            }
            int group = table.findOrAdd(keys.data(), keys.start(row), keys.keyLength(row), keys.hash(row));
            if (!touched.has(group)) {
                note.accept(group);
                touched.add(group);
            }
            groups[row] = group;
        }
    }

    /** Adds each row of the chunk to the group that is given for it. */
    public void add(int[] groups, Chunk chunk) {
        for (int row = 0; row < chunk.size(); row++) {
            table.addWord(groups[row], ROWS, chunk.diffs()[row]);
        }
        for (Argument argument : arguments) {
            argument.add(groups, chunk);
        }
    }

    public void appendResults(int group, RowBuilder out) {
        for (int i = 0; i < folds.length; i++) {
            Argument source = sources[i];
            if (source == null) {
                out.addWord(table.word(group, ROWS));
            } else {
                source.appendResult(group, folds[i], out);
            }
        }
    }

    public void removeIfEmpty(int group) {
        if (table.word(group, ROWS) != 0) {
            return;
        }
        for (Argument argument : arguments) {
            argument.release(group);
        }
        table.remove(group);
    }

    private static Need need(Fold fold, List<SqlType> types, boolean onlyGrows) {
        Method method = switch (fold.kind()) {
            case COUNT -> Method.COUNT;
            case COUNT_TOTAL -> Method.TOTAL;
            case SUM, AVG -> Method.SUM;
            case MIN, MAX ->
                onlyGrows
                        ? Method.RUNNING_EXTREMES
                        : types.get(fold.columns().getFirst()).kind().isPlainWord()
                                ? Method.WORD_EXTREMES
                                : Method.EXTREMES;
            case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> Method.SPREAD;
            case STRING_AGG, ARRAY_AGG, ARRAY_OF_FIRST -> Method.LIST;
            case PERCENTILE_DISC, PERCENTILE_CONT -> Method.PERCENTILES;
            case MODE -> Method.MODE;
        };
        return new Need(method, fold.columns(), fold.order());
    }

    private static Accumulator accumulator(
            Need need, List<SqlType> types, KeyedTable table, int slot, StateStore store) {
        SqlType type = types.getFirst();
        return switch (need.method) {
            case COUNT -> new Count(table, slot, false);
            case TOTAL -> new Count(table, slot, true);
            case SUM -> new Sum(table, slot, type);
            case WORD_EXTREMES -> new WordExtremes(table, slot, store);
            case EXTREMES -> new Extremes(table, type, store.sortedBag());
            case RUNNING_EXTREMES -> new RunningExtremes(table, slot, type);
            case SPREAD -> new Spread(table, slot, type);
            case LIST -> new Listing(table, need.order, types, store.sortedBag());
            case PERCENTILES -> new Percentiles(table, slot, need.valueOrder(type), store.rankedBag());
            case MODE -> new Mode(table, need.valueOrder(type), store);
        };
    }
}
