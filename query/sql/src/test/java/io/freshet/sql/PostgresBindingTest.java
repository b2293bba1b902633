package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlException;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.plan.ColumnDef;
import io.freshet.servers.PostgresServer;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Prepared;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Each line of {@code statements.sql} must get PostgreSQL's column names and types and parameter types, or its SQLSTATE. */
class PostgresBindingTest {
    private static final TestCatalog CATALOG = TestCatalog.withSchema();
    private static Connection postgres;

    @BeforeAll
    static void createSchema() throws SQLException {
        postgres = PostgresServer.shared().newDatabase();
        execute("CREATE SCHEMA s; CREATE SCHEMA other; " + String.join("\n", TestCatalog.lines("schema.sql")));
        postgres.setAutoCommit(false);
    }

    @AfterAll
    static void close() throws SQLException {
        postgres.close();
    }

    @TestFactory
    Stream<DynamicTest> statements() {
        return TestCatalog.lines("statements.sql").stream()
                .map(sql -> DynamicTest.dynamicTest(
                        sql, () -> assertThat(ours(sql)).as(sql).isEqualTo(theirs(sql))));
    }

    @TestFactory
    Stream<DynamicTest> refusals() {
        return TestCatalog.lines("unsupported.sql").stream()
                .map(sql -> DynamicTest.dynamicTest(sql, () -> {
                    assertThat(CATALOG.outcome(sql)).as(sql).isEqualTo("0A000");
                    assertThat(theirs(sql)).as(sql).startsWith("[");
                }));
    }

    private static String ours(String sql) {
        try {
            Prepared prepared = CATALOG.bind(sql);
            List<ColumnDef> columns = switch (prepared.statement()) {
                case Bound.Rows rows -> rows.columns();
                case Bound.Modification write -> write.returned();
                default -> List.of();
            };
            return columns.stream().map(c -> c.name() + " " + visible(c.type())).toList() + " "
                    + prepared.parameterTypes();
        } catch (SqlException refusal) {
            return refusal.state().code();
        }
    }

    private static String theirs(String sql) throws SQLException {
        try {
            if (sql.matches("(CREATE|DROP|TRUNCATE|ALTER|LISTEN|EXPLAIN) .*")) {
                execute(sql);
                return "[] []";
            }
            execute("PREPARE statement AS " + sql);
            String parameters = value(
                    "SELECT array_to_string(parameter_types, ', ') FROM pg_prepared_statements WHERE name = 'statement'");
            return columns(sql, parameters.isEmpty() ? 0 : parameters.split(",", -1).length) + " [" + parameters + "]";
        } catch (SQLException refusal) {
            return refusal.getSQLState();
        } finally {
            postgres.rollback();
            execute("DEALLOCATE ALL");
        }
    }

    private static List<String> columns(String sql, int parameters) throws SQLException {
        List<String> columns = new ArrayList<>();
        if (!sql.matches("(INSERT|UPDATE|DELETE) .*") || sql.contains("RETURNING")) {
            String arguments =
                    parameters == 0 ? "" : "(" + String.join(", ", Collections.nCopies(parameters, "NULL")) + ")";
            try (java.sql.Statement statement = postgres.createStatement()) {
                ResultSetMetaData result =
                        statement.executeQuery("EXECUTE statement" + arguments).getMetaData();
                for (int i = 1; i <= result.getColumnCount(); i++) {
                    columns.add(result.getColumnLabel(i) + " " + type(result, i));
                }
            }
        }
        return columns;
    }

    /** The driver shows a modifier only as a precision and scale, so only those of numeric and varchar are compared. */
    private static String type(ResultSetMetaData result, int column) throws SQLException {
        String name = result.getColumnTypeName(column);
        int precision = result.getPrecision(column);
        if (name.equals("numeric") && precision > 0) {
            return SqlType.numeric(precision, result.getScale(column)).toString();
        }
        return name.equals("varchar") && precision < Integer.MAX_VALUE
                ? SqlType.varchar(precision).toString()
                : value("SELECT '\"" + name + "\"'::regtype");
    }

    private static SqlType visible(SqlType type) {
        return type.kind() == TypeKind.NUMERIC || type.kind() == TypeKind.VARCHAR ? type : type.withoutModifier();
    }

    private static String value(String query) throws SQLException {
        try (java.sql.Statement statement = postgres.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            result.next();
            return result.getString(1);
        }
    }

    private static void execute(String sql) throws SQLException {
        try (java.sql.Statement statement = postgres.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(sql);
        }
    }
}
