package io.freshet.dataflow;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.optimize.Program;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds hot keys: values that a large share of a table's changes have, in a column by which the dataflow joins or
 * exchanges. It looks at a few rows of each batch, so its cost doesn't grow with the load.
 */
public final class KeySampler {
    private static final int ROWS_A_BATCH = 4;
    private static final double HOT_SHARE = 0.15;
    /** Fewer sightings than this may be chance. */
    private static final int LEAST_SIGHTINGS = 12;

    private static final int MOST_VALUES = 2000;

    /** A hot key, and about how many of the rows fed had it. */
    public record Finding(TableDef table, ColumnDef column, Datum value, long rows) {}

    private static final class Sightings {
        int count;
        double rows;
    }

    /** @param place where the column is in the rows that are fed */
    private record Watched(ColumnDef column, int place, Map<Datum, Sightings> values) {}

    private final List<TableInput> inputs;
    private final List<List<Watched>> watched = new ArrayList<>();
    private final long[] rowsFed;
    private final RowReader reader = new RowReader();

    KeySampler(Program program, List<TableInput> inputs) {
        this.inputs = inputs;
        this.rowsFed = new long[inputs.size()];
        Map<Node, BitSet> keys = keyColumns(program);
        for (int i = 0; i < inputs.size(); i++) {
            TableInput input = inputs.get(i);
            watched.add(keys.getOrDefault(program.sources().get(i).node(), new BitSet()).stream()
                    .filter(input.columns()::contains)
                    .mapToObj(column -> new Watched(
                            input.table().columns().get(column),
                            input.columns().indexOf(column),
                            new LinkedHashMap<>()))
                    .toList());
        }
    }

    /** Looks at rows that are fed to {@link RangeDataflow#feed}. */
    public void sample(int input, RowBatch rows) {
        rowsFed[input] += rows.size();
        int sampled = Math.min(rows.size(), ROWS_A_BATCH);
        RowBatch.Cursor cursor = rows.cursor();
        for (int row = 0; row < sampled && cursor.next(); row++) {
            reader.wrap(cursor);
            for (Watched key : watched.get(input)) {
                if (!reader.isNull(key.place()) && key.values().size() < MOST_VALUES) {
                    Sightings seen = key.values().computeIfAbsent(Datum.of(reader, key.place()), _ -> new Sightings());
                    seen.count++;
                    seen.rows += (double) rows.size() / sampled;
                }
            }
        }
    }

    /** The hot keys of the rows fed since the last call. */
    public List<Finding> take() {
        List<Finding> findings = new ArrayList<>();
        for (int input = 0; input < inputs.size(); input++) {
            TableDef table = inputs.get(input).table();
            double least = HOT_SHARE * rowsFed[input];
            for (Watched key : watched.get(input)) {
                key.values().forEach((value, seen) -> {
                    if (seen.count >= LEAST_SIGHTINGS && seen.rows >= least) {
                        findings.add(new Finding(table, key.column(), value, Math.round(seen.rows)));
                    }
                });
                key.values().clear();
            }
            rowsFed[input] = 0;
        }
        return findings;
    }

    /** For each node, its columns that reach a join's key or are an exchange's whole key. Readers come first. */
    private static Map<Node, BitSet> keyColumns(Program program) {
        Map<Node, BitSet> keys = new HashMap<>();
        for (Program.Step step : program.steps().reversed()) {
            Node node = step.node();
            BitSet own = keys.computeIfAbsent(node, _ -> new BitSet());
            if (node.op() instanceof Op.Index index) {
                index.keys().forEach(own::set);
            } else if (node.op() instanceof Op.Exchange(List<Integer> by) && by.size() == 1) {
                own.set(by.getFirst());
            }
            own.stream().forEach(column -> passDown(node, column, keys));
        }
        return keys;
    }

    /** Marks the input column that this one is a plain copy of, if there is one. */
    private static void passDown(Node node, int column, Map<Node, BitSet> keys) {
        int copied = switch (node.op()) {
            case Op.Project project -> project.outputs().get(column) instanceof Expr.Column plain ? plain.index() : -1;
            case Op.Aggregate aggregate ->
                column < aggregate.keys().size() ? aggregate.keys().get(column) : -1;
            case Op.Filter _, Op.Lookup _, Op.Join _, Op.Index _, Op.Exchange _, Op.Broadcast _, Op.Boundary _ ->
                column;
            default -> -1;
        };
        for (Node input : node.inputs()) {
            if (copied >= 0 && copied < input.width()) {
                keys.computeIfAbsent(input, _ -> new BitSet()).set(copied);
            }
            copied -= input.width();
        }
    }
}
