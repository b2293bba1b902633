package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.SourceStatement;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** CREATE, ALTER and DROP SOURCE. */
final class SourceParser {
    private static final String UNLIMITED_SLOTS = "unlimited_slots";

    private final Tokens in;

    SourceParser(Tokens in) {
        this.in = in;
    }

    boolean seesStatement() {
        return in.sees("create", "source") || in.sees("alter", "source") || in.sees("drop", "source");
    }

    SourceStatement statement() {
        if (in.accept("create", "source")) {
            boolean ifNotExists = in.accept("if", "not", "exists");
            String name = in.name();
            in.expect("from", "postgres");
            Map<String, List<String>> options = options("primary", "standby", "publication", UNLIMITED_SLOTS);
            return new SourceStatement(
                    name, new SourceStatement.Create(ifNotExists, servers(options), only(options, "publication")));
        }
        if (in.accept("drop", "source")) {
            boolean ifExists = in.accept("if", "exists");
            return new SourceStatement(
                    in.name(), new SourceStatement.Drop(ifExists, !in.accept("restrict") && in.accept("cascade")));
        }
        in.expect("alter", "source");
        return new SourceStatement(in.name(), alteration());
    }

    private SourceStatement.Action alteration() {
        if (in.accept("set")) {
            return new SourceStatement.Move(servers(options("primary", "standby", UNLIMITED_SLOTS)));
        }
        if (in.accept("resync")) {
            return new SourceStatement.Resync();
        }
        if (in.accept("reattach")) {
            return new SourceStatement.Reattach();
        }
        boolean installed = !in.accept("remove");
        if (installed) {
            in.expect("install");
        }
        in.expect("hold");
        return new SourceStatement.SetHold(installed, in.accept("using") ? in.expect(Kind.STRING) : null);
    }

    private Map<String, List<String>> options(String... known) {
        Map<String, List<String>> options = new HashMap<>();
        in.expect("(");
        do {
            String option = in.label();
            if (!List.of(known).contains(option)) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "unknown option \"" + option + "\": the options are " + String.join(", ", known));
            }
            in.accept("=");
            options.computeIfAbsent(option, _ -> new ArrayList<>()).add(in.expect(Kind.STRING));
        } while (in.accept(","));
        in.expect(")");
        return options;
    }

    private static SourceStatement.Servers servers(Map<String, List<String>> options) {
        String unlimited = options.containsKey(UNLIMITED_SLOTS) ? only(options, UNLIMITED_SLOTS) : "refuse";
        if (!unlimited.matches("accept|refuse")) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the option \"" + UNLIMITED_SLOTS + "\" must be 'accept' or 'refuse'");
        }
        return new SourceStatement.Servers(
                only(options, "primary"), options.getOrDefault("standby", List.of()), unlimited.equals("accept"));
    }

    private static String only(Map<String, List<String>> options, String name) {
        List<String> values = options.getOrDefault(name, List.of());
        if (values.size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "the option \"" + name + "\" must be given once");
        }
        return values.getFirst();
    }
}
