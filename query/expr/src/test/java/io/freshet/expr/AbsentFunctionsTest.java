package io.freshet.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.resolve.Resolver;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What PostgreSQL has and we lack is refused as unsupported, and only a mistake is an undefined function. */
class AbsentFunctionsTest {
    @Test
    void theCatalogIsPostgresOwn() throws SQLException, IOException {
        try (InputStream list = PostgresCatalog.class.getResourceAsStream("postgres-catalog.txt");
                InputStream source = getClass().getResourceAsStream("/postgres-catalog.sql")) {
            assertThat(new String(list.readAllBytes(), StandardCharsets.UTF_8).lines())
                    .containsExactlyElementsOf(query(new String(source.readAllBytes(), StandardCharsets.UTF_8)));
        }
    }

    @Test
    void everyOverloadOverOurTypesIsTakenOrRefusedAsUnsupported() throws SQLException {
        List<String> undefined = new ArrayList<>();
        for (String function : query(
                "SELECT concat_ws(' ', proname, proargtypes) FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND proname !~ '^binary_upgrade' AND prokind = 'f' AND NOT proretset AND provariadic = 0")) {
            List<String> words = List.of(function.strip().split(" "));
            List<Expr> arguments = words.stream()
                    .skip(1)
                    .flatMap(oid -> SqlType.ofOid(Integer.parseInt(oid)).stream())
                    .<Expr>map(Exprs::nullOf)
                    .toList();
            if (arguments.size() == words.size() - 1
                    && state(words.getFirst(), arguments).equals(Optional.of(SqlState.UNDEFINED_FUNCTION))) {
                undefined.add(
                        words.getFirst() + arguments.stream().map(Expr::type).toList());
            }
        }
        assertThat(undefined).isEmpty();
    }

    @Test
    void mistakesAreUndefined() {
        assertThat(state("to_tsvector", List.of(Exprs.text("a")))).contains(SqlState.FEATURE_NOT_SUPPORTED);
        assertThat(state("to_tsvector", List.of())).contains(SqlState.UNDEFINED_FUNCTION);
        assertThat(state("lowr", List.of(Exprs.text("a")))).contains(SqlState.UNDEFINED_FUNCTION);
        assertThat(state("lower", List.of(Exprs.int4(1)))).contains(SqlState.UNDEFINED_FUNCTION);
    }

    private static Optional<SqlState> state(String name, List<Expr> arguments) {
        try {
            new Resolver().function(name, arguments);
            return Optional.empty();
        } catch (SqlException refusal) {
            return Optional.of(refusal.state());
        }
    }

    private static List<String> query(String sql) throws SQLException {
        try (Connection connection = PostgresServer.shared().connect();
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<String> values = new ArrayList<>();
            while (result.next()) {
                values.add(result.getString(1));
            }
            return values;
        }
    }
}
