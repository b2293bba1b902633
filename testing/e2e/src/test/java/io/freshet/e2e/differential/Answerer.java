package io.freshet.e2e.differential;

import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.OneShot;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.query.Constants;
import io.freshet.gateway.rows.Sorter;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.Pushdown;
import io.freshet.plan.SortKey;
import io.freshet.plan.TableDef;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.Prepared;
import io.freshet.sql.rel.Lists;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Freshet's side of one query over copies of PostgreSQL's tables: as a gateway computes it, and as a view. A table is
 * always named with its source, so each copy also has a view of its bare name.
 */
final class Answerer {
    private static final Duration PATIENCE = Duration.ofSeconds(Long.getLong("regress.seconds", 60));
    private static final long MAX_BYTES = 1L << 30;

    private final Database database = new Database();
    private final Instant now;
    private long deadline;

    /** Refuses a table with a type that Freshet lacks. */
    Answerer(List<RegressionOracle.Table> tables, Instant now) {
        this.now = now;
        for (RegressionOracle.Table table : tables) {
            boolean keyed = !table.key().isEmpty();
            String key =
                    keyed ? "PRIMARY KEY (" + String.join(", ", table.key()) + ")" : "\"row number\" int PRIMARY KEY";
            database.define("CREATE TABLE s." + table.name() + " ("
                    + String.join(", ", Lists.append(table.columns(), key)) + ")");
            database.define("CREATE MATERIALIZED VIEW %1$s AS SELECT %2$s FROM s.%1$s"
                    .formatted(table.name(), String.join(", ", table.names())));
            database.replace(
                    database.catalog()
                            .table("s", table.name().replace("\"", ""))
                            .orElseThrow(),
                    keyed
                            ? table.rows()
                            : IntStream.range(0, table.rows().size())
                                    .mapToObj(i -> Lists.append(table.rows().get(i), Integer.toString(i)))
                                    .toList());
        }
    }

    Reply oneOff(String query) {
        return attempt(() -> {
            Environment environment = new Environment(database.catalog(), SystemCatalog.OBJECTS, () -> 0);
            Parsed parsed = Sql.parse(query).getFirst();
            Prepared prepared = Sql.bind(parsed, environment, List.of());
            Bound.Select select = (Bound.Select) prepared.statement();
            if (!prepared.sessionCalls().isEmpty()
                    || parsed.parameters() > 0
                    || !select.plan().find(Plan.SystemScan.class).isEmpty()) {
                return new Reply.AboutItself();
            }
            // The keys after the written ones only break ties, which PostgreSQL's sort may not do alike.
            int written =
                    ((Statement.Select) parsed.statement()).query().order().size();
            return compute(
                    select, written == 0 ? select.order() : select.order().subList(0, written));
        });
    }

    private Reply compute(Bound.Select select, List<SortKey> claimed) {
        Bindings bindings = new Bindings(List.of(), ChronoUnit.MICROS.between(Instant.EPOCH, now));
        Datum offset = Evaluator.compile(select.offset()).value(bindings);
        Datum limit = Evaluator.compile(select.limit()).value(bindings);
        RowBatch result = OneShot.evaluate(
                Constants.fix(Pushdown.apply(withoutViews(select.plan())), bindings),
                scan -> List.of(database.contents(((Plan.TableScan) scan).table())),
                limits());
        List<SqlType> types = select.plan().types();
        List<List<Datum>> rows = new ArrayList<>();
        for (RowBatch batch : Sorter.sort(List.of(result), types, select.order(), Long.MAX_VALUE)) {
            for (RowBatch.Cursor entry = batch.cursor(); entry.next(); ) {
                rows.addAll(Collections.nCopies(Math.toIntExact(entry.diff()), Datum.fromRow(entry.copyRow())));
            }
        }
        List<List<Datum>> shown = rows.stream()
                .skip(offset.isNull() ? 0 : offset.word())
                .limit(limit.isNull() ? Long.MAX_VALUE : limit.word())
                .toList();
        return rows(select.columns(), shown, runs(shown, types, claimed));
    }

    private Plan withoutViews(Plan plan) {
        return plan instanceof Plan.ViewScan scan
                ? database.catalog().view(scan.viewId()).orElseThrow().plan()
                : plan.mapInputs(this::withoutViews);
    }

    private static List<Integer> runs(List<List<Datum>> rows, List<SqlType> types, List<SortKey> order) {
        List<Integer> runs = new ArrayList<>();
        List<Datum> last = null;
        for (List<Datum> row : rows) {
            List<Datum> keys = Lists.map(
                    order,
                    key -> row.get(key.column()).isNull()
                            ? Datum.NULL
                            : ValueType.of(types.get(key.column())).key(row.get(key.column())));
            runs.add(keys.equals(last) ? runs.removeLast() + 1 : 1);
            last = keys;
        }
        return runs;
    }

    /** The view is filled without a third of the rows, which then arrive while another third go, and those come back. */
    Reply asView(String query, List<String> columns) {
        return attempt(() -> {
            String names = IntStream.range(0, columns.size())
                    .mapToObj(i -> "c" + i)
                    .collect(Collectors.joining(", ", "(", ")"));
            ViewDef view = database.bindView(
                    "CREATE MATERIALIZED VIEW \"the view\" " + (columns.isEmpty() ? "" : names) + " AS " + query,
                    Long.MAX_VALUE);
            Engine engine = new Engine(List.of(view), database.catalog(), 2, Map.of(), limits());
            engine.setTime(now);
            for (List<Integer> diffs : List.of(List.of(0, 1, 1), List.of(1, -1, 0), List.of(0, 1, 0))) {
                List<Engine.Change> changes = new ArrayList<>();
                for (TableDef table : database.catalog().tables()) {
                    int place = 0;
                    for (List<Datum> row : database.rows(table)) {
                        changes.add(new Engine.Change(table, diffs.get(place++ % diffs.size()), row));
                    }
                }
                changes.removeIf(change -> change.diff() == 0);
                engine.feed(changes);
                engine.finishStep();
            }
            return new Reply.Rows(
                    columns, rows(view.columns(), engine.rows(view), List.of()).rows(), List.of());
        });
    }

    private static Reply.Rows rows(List<ColumnDef> columns, List<List<Datum>> rows, List<Integer> runs) {
        List<ValueType> forms = Lists.map(ColumnDef.types(columns), ValueType::of);
        return new Reply.Rows(
                Lists.map(
                        columns,
                        column -> column.name() + " "
                                + (column.type().isArray()
                                        ? "_"
                                                + column.type()
                                                        .elementType()
                                                        .kind()
                                                        .catalogName()
                                        : column.type().kind().catalogName())),
                Lists.map(
                        rows,
                        row -> IntStream.range(0, forms.size())
                                .mapToObj(i -> row.get(i).isNull()
                                        ? null
                                        : forms.get(i).format(row.get(i)))
                                .toList()),
                runs);
    }

    private Limits limits() {
        return new Limits(MAX_BYTES, _ -> {
            if (System.nanoTime() > deadline) {
                throw new SqlException(SqlState.QUERY_CANCELED, "no answer after " + PATIENCE);
            }
        });
    }

    private Reply attempt(Supplier<Reply> answer) {
        deadline = System.nanoTime() + PATIENCE.toNanos();
        try {
            return answer.get();
        } catch (SqlException refusal) {
            return new Reply.Refusal(refusal.state().code(), refusal.getMessage());
        } catch (RuntimeException | StackOverflowError crash) {
            return new Reply.Refusal(
                    "XX000",
                    crash + " " + Stream.of(crash.getStackTrace()).limit(4).toList());
        }
    }
}
