package io.freshet.dataflow;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.graph.Origin;
import io.freshet.dataflow.optimize.Program;
import io.freshet.expr.Datum;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds hot keys: values that a large share of a table's changes have, in a column by which the dataflow joins or
 * exchanges. It looks at the first few rows of each batch.
 */
public final class KeySampler {
    private static final int ONE_ROW_IN = 16;
    private static final int LEAST_OF_A_BATCH = 2;
    private static final int MOST_OF_A_BATCH = 128;
    /**
     * A key is hot if it has this share of its table's changes. Among n ranges, 1/4n² is enough, since a few such keys
     * that fall together already make their range the one that all the others wait for, and the next run may have twice the ranges.
     */
    private static final double HOT_SHARE = 0.15;

    private static final double LEAST_HOT_SHARE = 0.003;
    /** Fewer sightings than this may be chance. */
    private static final int LEAST_SIGHTINGS = 12;

    private static final int MOST_VALUES = 500;

    /** A hot key, and about how many of the rows fed had it. */
    public record Finding(TableDef table, ColumnDef column, Datum value, long rows) {}

    private static final class Sightings {
        int count;
        double rows;
    }

    /** @param place where the column is in the rows that are fed */
    private record Watched(ColumnDef column, int place, Map<Datum, Sightings> values) {
        /** A hot value shows up long before the table is full. */
        void see(Datum value, double rows) {
            Sightings seen = values.size() < MOST_VALUES
                    ? values.computeIfAbsent(value, _ -> new Sightings())
                    : values.get(value);
            if (seen != null) {
                seen.count++;
                seen.rows += rows;
            }
        }
    }

    private final List<TableInput> inputs;
    private final List<List<Watched>> watched = new ArrayList<>();
    private final long[] rowsFed;
    private final double hotShare;
    private final RowReader reader = new RowReader();

    KeySampler(Program program, List<TableInput> inputs, int ranges) {
        this.hotShare = Math.clamp(0.25 / ranges / ranges, LEAST_HOT_SHARE, HOT_SHARE);
        this.inputs = inputs;
        this.rowsFed = new long[inputs.size()];
        Set<Origin> keys = keyColumns(program);
        for (TableInput input : inputs) {
            watched.add(input.columns().stream()
                    .filter(column -> keys.contains(new Origin(input.table(), column)))
                    .map(column -> new Watched(
                            input.table().columns().get(column),
                            input.columns().indexOf(column),
                            new LinkedHashMap<>()))
                    .toList());
        }
    }

    /** Looks at rows that are fed to {@link RangeDataflow#feed}. */
    public void sample(int input, RowBatch rows) {
        rowsFed[input] += rows.size();
        int sampled = Math.min(rows.size(), Math.clamp(rows.size() / ONE_ROW_IN, LEAST_OF_A_BATCH, MOST_OF_A_BATCH));
        RowBatch.Cursor cursor = rows.cursor();
        for (int row = 0; row < sampled && cursor.next(); row++) {
            reader.wrap(cursor);
            for (Watched key : watched.get(input)) {
                if (!reader.isNull(key.place())) {
                    key.see(Datum.of(reader, key.place()), (double) rows.size() / sampled);
                }
            }
        }
    }

    /** The hot keys of the rows fed since the last call. */
    public List<Finding> take() {
        List<Finding> findings = new ArrayList<>();
        for (int input = 0; input < inputs.size(); input++) {
            TableDef table = inputs.get(input).table();
            double least = hotShare * rowsFed[input];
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

    private static Set<Origin> keyColumns(Program program) {
        Set<Origin> keys = new HashSet<>();
        for (Program.Step step : program.steps()) {
            List<Integer> columns = switch (step.node().op()) {
                case Op.Index index -> index.keys();
                case Op.Exchange exchange when exchange.keys().size() == 1 -> exchange.keys();
                default -> List.of();
            };
            columns.forEach(column -> Origin.of(step.node(), column).ifPresent(keys::add));
        }
        return keys;
    }
}
