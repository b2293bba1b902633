package io.freshet.flink.nexmark;

import io.freshet.bench.verify.Bag;
import io.freshet.core.Check;
import io.freshet.dataflow.TableInput;
import io.freshet.flink.Jobs;
import io.freshet.flink.Values;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Arguments: a query, the millions of rows, the threads or subtasks of each engine, and any Flink settings. */
public final class Nexmark {

    /** Windows are aggregated in two phases, and one small job needs less memory than Lumen's. */
    private static final Map<String, String> SETTINGS = Map.of(
            "table.optimizer.agg-phase-strategy",
            "AUTO",
            "taskmanager.memory.network.min",
            "256m",
            "taskmanager.memory.network.max",
            "256m",
            "taskmanager.memory.managed.size",
            "1g");

    private Nexmark() {}

    public static void main(String[] args) throws Exception {
        Jobs.exitOnFailure();
        Query query = Query.named(args[0]);
        int parallelism = Integer.parseInt(args[2]);
        List<TableInput> inputs = query.compile(1).inputs();
        Events events = new Events(inputs, Integer.parseInt(args[1]));
        Bag rows = recompute(query, events);
        Check.that(rows.distinctRows() > 0, "the query has no rows");
        long expected = Values.checksum(rows, query.types());
        rows.clear();

        Run ours = FreshetRun.of(query, events, parallelism);
        print(query.name() + " Freshet", ours, events, expected);
        List<Run> theirs = new ArrayList<>();
        for (boolean batched : List.of(true, false)) {
            Map<String, String> settings = new HashMap<>(SETTINGS);
            settings.put("table.exec.mini-batch.enabled", String.valueOf(batched));
            settings.putAll(Jobs.settings(args, 3));
            theirs.add(FlinkRun.of(query, events, settings, parallelism));
            print(
                    query.name() + (batched ? " Flink, mini-batches" : " Flink, row by row"),
                    theirs.getLast(),
                    events,
                    expected);
        }
        boolean right = ours.checksum() == expected && theirs.stream().anyMatch(run -> run.checksum() == expected);
        // Flink's cheaper run counts even if it was wrong.
        OptionalDouble best = theirs.stream().mapToDouble(Run::cpuSeconds).min();
        if (right) {
            System.out.printf(
                    "%s: Freshet takes %.1f times Flink's events for each core%n",
                    query.name(), best.orElseThrow() / ours.cpuSeconds());
        }
        System.exit(right ? 0 : 1);
    }

    private static void print(String engine, Run run, Events events, long expected) {
        System.out.printf(
                "%-24s %,12.0f events/s %5.1f cores %,12.0f events/s a core  %s%n",
                engine,
                events.timedEvents() / run.seconds(),
                run.cpuSeconds() / run.seconds(),
                events.timedEvents() / run.cpuSeconds(),
                run.checksum() == expected ? "right" : "WRONG");
    }

    private static Bag recompute(Query query, Events events) throws SQLException, IOException {
        try (DuckDBConnection duck = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            statement.execute("CREATE SCHEMA " + Query.SOURCE
                    + "; CREATE MACRO date_bin(width, at_time, origin) AS time_bucket(width, at_time, origin);"
                    + Query.text("tables.sql").replace(" PRIMARY KEY", ""));
            for (TableInput input : events.inputs()) {
                try (DuckDBAppender table =
                        duck.createAppender(Query.SOURCE, input.table().name())) {
                    for (int step = 0; step < events.steps(); step++) {
                        for (GenericRowData row :
                                events.rows(step, input.table().name(), 0, 1)) {
                            append(row, table);
                        }
                    }
                }
            }
            return Bag.of(statement.executeQuery("SELECT COLUMNS(*)::text FROM (" + query.forFreshet() + ")"));
        }
    }

    private static void append(GenericRowData row, DuckDBAppender table) throws SQLException {
        table.beginRow();
        for (int i = 0; i < row.getArity(); i++) {
            switch (row.getField(i)) {
                case null -> table.appendNull();
                case StringData text -> table.append(new String(text.toBytes(), StandardCharsets.UTF_8));
                case TimestampData time -> table.append(time.toLocalDateTime());
                case Object number -> table.append((long) (Long) number);
            }
        }
        table.endRow();
    }
}
