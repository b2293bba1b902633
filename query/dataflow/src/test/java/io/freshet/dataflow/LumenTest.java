package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.bench.data.Workload;
import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Datum;
import io.freshet.plan.TableDef;
import java.io.IOException;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

class LumenTest {
    private static final int RANGES = 3;

    private final Lumen lumen = new Lumen(7, 0.004);
    private final Map<TableDef, Map<List<Datum>, Long>> tables = new HashMap<>();

    @Test
    void allViewsEqualPostgresAfterAFillAndTraffic() throws SQLException, IOException {
        Contents contents = new Contents();
        lumen.tables().forEach(table -> lumen.startingRows(table).forEach(rows -> record(table, rows)));
        List<Ranges> groups = lumen.groups().stream().map(this::start).toList();
        groups.forEach(group -> group.completeStep(contents));
        for (int step = 0; step <= 20; step++) {
            Map<TableDef, RowBatch> changes = step == 10 ? lumen.renameHotCarrier() : lumen.commits(1000);
            changes.forEach(this::record);
            for (Ranges group : groups) {
                changes.forEach(group::feed);
                group.completeStep(contents);
            }
        }
        try (Oracle oracle = new Oracle()) {
            load(oracle);
            for (ViewDef view : lumen.views()) {
                assertThat(contents.lines(view)).as(view.name()).isEqualTo(oracle.lines(view.name()));
            }
        }
    }

    @Test
    void viewsThatDifferInConstantsAddNoOperators() {
        List<ViewDef> two = regional("_r01", "_r02");
        List<ViewDef> all = regional("_r");
        assertThat(all).hasSize(12 * two.size());
        assertThat(operators(all)).isLessThan(operators(two) * 3 / 2);
    }

    private List<ViewDef> regional(String... marks) {
        return lumen.views().stream()
                .filter(view -> view.name().matches(".*(" + String.join("|", marks) + ")\\d*"))
                .toList();
    }

    private int operators(List<ViewDef> views) {
        return Dataflow.compile(views, lumen.views(), 1, Map.of()).explain().size();
    }

    /** Claims the full size, so as to run the plans that the full size gets. */
    private Ranges start(List<ViewDef> views) {
        Map<Long, Long> hints = lumen.hints();
        hints.replaceAll((_, rows) -> rows == 2000 ? rows : rows * 250);
        Ranges group = new Ranges(Dataflow.compile(views, lumen.views(), RANGES, hints), RANGES, Limits.NONE);
        for (TableInput input : group.inputs()) {
            for (RowBatch rows : lumen.startingRows(input.table())) {
                group.feed(input.table(), rows);
                group.pass(true);
            }
        }
        return group;
    }

    private void record(TableDef table, RowBatch changes) {
        Contents.add(changes, tables.computeIfAbsent(table, _ -> new HashMap<>()));
    }

    private void load(Oracle oracle) throws SQLException, IOException {
        oracle.execute("CREATE SCHEMA carriers; CREATE SCHEMA orders; CREATE SCHEMA shipments;");
        oracle.execute(String.join(";", Workload.LUMEN.createTables()));
        for (TableDef table : lumen.tables()) {
            String lines = tables.get(table).keySet().stream()
                    .map(row -> Contents.line(row, table.types()))
                    .collect(Collectors.joining("\n"));
            String copy = "COPY " + table.qualifiedName() + " FROM STDIN (DELIMITER '|', NULL 'null')";
            oracle.connection().unwrap(PGConnection.class).getCopyAPI().copyIn(copy, new StringReader(lines));
        }
        oracle.execute("ANALYZE");
        for (Workload.View view : Workload.LUMEN.views()) {
            oracle.execute("CREATE VIEW " + view.name() + " AS " + view.query());
        }
    }
}
