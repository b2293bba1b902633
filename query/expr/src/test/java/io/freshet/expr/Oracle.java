package io.freshet.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Codec;
import io.freshet.core.row.Vector;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.resolve.Conventions;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.ValueType;
import io.freshet.servers.PostgresServer;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Asks PostgreSQL and Freshet the same questions, and fails on closing if any answers differed. */
final class Oracle implements AutoCloseable {
    /** A value in every form, or just the SQLSTATE of a failure, as the text of no type. */
    record Answer(int oid, @Nullable String text, @Nullable String json, String binary) {
        static Answer failure(String sqlState) {
            return new Answer(0, sqlState, null, "");
        }

        static Answer of(SqlType type, Datum value) {
            ValueType forms = ValueType.of(type.inZone(ZONE));
            if (value instanceof Datum.Failure(SqlError error)) {
                return failure(error.state().code());
            }
            if (value.isNull()) {
                return new Answer(type.oid(), null, null, "");
            }
            StringBuilder json = new StringBuilder();
            forms.appendJson(value, json);
            assertThat(forms.receive(forms.send(value)))
                    .as("the binary form read back")
                    .isEqualTo(value);
            return new Answer(
                    type.oid(),
                    forms.format(value),
                    json.toString(),
                    HexFormat.of().formatHex(forms.send(value)));
        }

        boolean failed() {
            return oid == 0;
        }

        boolean failedWith(SqlState state) {
            return equals(failure(state.code()));
        }

        /** Whether both are the same floating-point number, but for the last few bits. */
        boolean isCloseTo(Answer other) {
            if (oid != other.oid
                    || !(oid == SqlType.FLOAT8.oid() || oid == SqlType.FLOAT4.oid())
                    || text == null
                    || other.text == null) {
                return equals(other);
            }
            double value = Double.parseDouble(text);
            return equals(other) || Math.abs(value - Double.parseDouble(other.text)) <= 4 * Math.ulp(value);
        }
    }

    private static final Codec<Expr> CODEC = Codec.of(Expr.class);
    /** {@code -Dfreshet.zone=Europe/Paris} asks in another zone than UTC. */
    private static final @Nullable String ZONE = System.getProperty("freshet.zone");

    private static final int RECORD_HEADER = 12;

    private final Connection connection = PostgresServer.shared().connect();
    private final List<String> differences = new ArrayList<>();
    private int compared;

    Oracle() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TIME ZONE '" + Objects.requireNonNullElse(ZONE, "UTC") + "'");
        }
    }

    void check(Term term) {
        check(term, Answer::equals);
    }

    /** @param agree is given our answer, then PostgreSQL's */
    void check(Term term, BiPredicate<Answer, Answer> agree) {
        check(term.sql(), ours(term), agree);
    }

    void check(String sql, Answer ours, BiPredicate<Answer, Answer> agree) {
        Answer theirs = ask(sql);
        compared++;
        if (!agree.test(ours, theirs)) {
            differences.add(sql + "\n     ours " + ours + "\n   theirs " + theirs);
        }
    }

    static Answer ours(Term term) {
        try {
            Term.Scope scope = new Term.Scope(new Resolver(List.of(), Conventions.inZone(ZONE)), new ArrayList<>());
            Expr expr = scope.resolver().settle(term.build(scope));
            assertThat(CODEC.decode(CODEC.encode(expr))).isEqualTo(expr);
            // The row goes last in a batch, after one of NULLs, to catch kernels that confuse their rows.
            Vector[] columns = new Vector[scope.row().size()];
            for (int i = 0; i < columns.length; i++) {
                columns[i] = new Vector(2);
                scope.row().get(i).setIn(columns[i], 1);
            }
            Datum value = Datum.of(Evaluator.compile(expr).evaluate(columns, 2), 1);
            assertThat(value instanceof Datum.Failure && !Exprs.canFail(expr))
                    .as("fails, though it can't")
                    .isFalse();
            return Answer.of(expr.type(), value);
        } catch (SqlException e) {
            return Answer.failure(e.state().code());
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(term.sql() + " broke", e);
        }
    }

    private Answer ask(String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            ResultSet row = statement.executeQuery(
                    "SELECT v, to_json(v), record_send(ROW(v)) FROM (SELECT " + sql + " AS v OFFSET 0) t");
            row.next();
            byte[] record = row.getBytes(3);
            String binary = HexFormat.of().formatHex(record, RECORD_HEADER, record.length);
            int oid = ByteBuffer.wrap(record).getInt(Integer.BYTES);
            // NaN has many encodings, and which one arithmetic makes depends on the processor.
            return new Answer(
                    oid,
                    row.getString(1),
                    row.getString(2),
                    String.valueOf(row.getString(1)).contains("NaN")
                            ? binary.replaceAll("ff(f80{12}|c00000$)", "7f$1")
                            : binary);
        } catch (SQLException e) {
            return Answer.failure(e.getSQLState());
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
        assertThat(compared).isPositive();
        assertThat(differences.size())
                .withFailMessage(() -> "%d of %d answers differ with seed %d:%n%s"
                        .formatted(differences.size(), compared, Samples.SEED, String.join("\n", differences)))
                .isZero();
    }
}
