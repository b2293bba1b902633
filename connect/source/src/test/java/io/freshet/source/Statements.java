package io.freshet.source;

import io.freshet.catalog.Catalog;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns SQL into a source's operations. A query must have the form {@code SELECT * FROM table [WHERE ...]}. */
final class Statements {
    private static final String SELECT = "SELECT * ";

    private final String source;
    private final Map<String, TableDef> tables = new LinkedHashMap<>();
    private Catalog catalog;
    private long lastId;

    Statements(String source, String schema) {
        this.source = source;
        this.catalog = Catalog.empty(List.of(source));
        for (Parsed parsed : Sql.parse(schema)) {
            catalog = catalog.apply(((Bound.Define) bind(parsed)).changes());
        }
    }

    TableDef table(String name) {
        return tables.computeIfAbsent(
                name, _ -> write("DELETE FROM " + source + "." + name).table());
    }

    Write write(String statement) {
        return ((Bound.Modify) bind(Sql.parse(statement).getFirst())).writes().getFirst();
    }

    List<Operation> operations(String... statements) {
        return Arrays.stream(statements).map(this::operation).toList();
    }

    Operation operation(String statement) {
        return statement.startsWith(SELECT)
                ? new Operation.Read(scan(statement), new byte[0], 0)
                : new Operation.Change(write(statement), new byte[0], 0);
    }

    Operation.Scan scan(String query) {
        Write.Delete delete = (Write.Delete) write("DELETE " + query.substring(SELECT.length()));
        List<SqlType> types = delete.table().types();
        List<Expr> columns = IntStream.range(0, types.size())
                .<Expr>mapToObj(column -> new Expr.Column(column, types.get(column)))
                .toList();
        return new Operation.Scan(delete.table(), delete.where(), columns, Long.MAX_VALUE);
    }

    /** Rows {@code first} to {@code last} of a table of integers. */
    Operation load(String table, long first, long last, LongFunction<long[]> row) {
        RowBatch.Builder rows = RowBatch.builder();
        for (long id = first; id <= last; id++) {
            rows.add(1, words(row.apply(id)));
        }
        return new Operation.Load(table(table), rows.build());
    }

    /** A query's rows as sorted text, with commas between the values. */
    List<String> text(String query, List<RowBatch> batches) {
        return text(scan(query).table().types(), batches);
    }

    static List<String> text(List<SqlType> types, List<RowBatch> batches) {
        List<String> lines = new ArrayList<>();
        for (RowBatch batch : batches) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                List<Datum> values = Datum.fromRow(row.copyRow());
                lines.add(IntStream.range(0, values.size())
                        .mapToObj(i -> values.get(i).isNull()
                                ? "null"
                                : ValueType.of(types.get(i)).format(values.get(i)))
                        .collect(Collectors.joining(",")));
            }
        }
        lines.sort(null);
        return lines;
    }

    static byte[] words(long... values) {
        RowBuilder row = new RowBuilder();
        Arrays.stream(values).forEach(row::addWord);
        return row.toBytes();
    }

    static List<Long> wordsOf(byte[] row) {
        return Datum.fromRow(row).stream().map(Datum::word).toList();
    }

    private Bound bind(Parsed parsed) {
        return Sql.bind(parsed, new Environment(catalog, SystemObjects.NONE, () -> ++lastId), List.of())
                .statement();
    }

    /** Changes the schema for later statements. Those that were bound before stay as they are. */
    void alter(String statement) {
        catalog = catalog.apply(((Bound.Define) bind(Sql.parse(statement).getFirst())).changes());
        tables.clear();
    }
}
