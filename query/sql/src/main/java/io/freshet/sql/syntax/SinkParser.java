package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.SinkStatement;
import io.freshet.sql.ast.SinkStatement.Into;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** CREATE SINK and ALTER SINK. */
final class SinkParser {
    private final Tokens in;

    SinkParser(Tokens in) {
        this.in = in;
    }

    boolean seesStatement() {
        return in.sees("create", "sink") || in.sees("alter", "sink");
    }

    SinkStatement statement() {
        if (in.accept("create", "sink")) {
            boolean ifNotExists = in.accept("if", "not", "exists");
            return new SinkStatement(in.name(), creation(ifNotExists));
        }
        in.expect("alter", "sink");
        String name = in.name();
        if (in.accept("stop")) {
            return new SinkStatement(name, new SinkStatement.Stop());
        }
        boolean adopts = in.accept("adopt");
        if (!adopts) {
            in.expect("start");
        }
        return new SinkStatement(name, new SinkStatement.Start(adopts));
    }

    private SinkStatement.Create creation(boolean ifNotExists) {
        in.expect("from");
        Name view = in.qualifiedName();
        in.expect("into");
        Into into = into();
        Map<String, String> options = new TreeMap<>();
        Set<String> given = new HashSet<>();
        List<String> key = List.of();
        in.expect("(");
        do {
            String option = in.label();
            in.accept("=");
            if (!given.add(option)) {
                throw notOnce(option);
            } else if (option.equals("key")) {
                in.expect("(");
                key = in.commaList(in::name);
                in.expect(")");
            } else if (into.options().contains(option)) {
                options.put(option, in.expect(Token.Kind.STRING));
            } else {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "unknown option \"" + option + "\": the options are " + String.join(", ", into.options())
                                + ", key");
            }
        } while (in.accept(","));
        in.expect(")");
        Stream.concat(into.requiredOptions().stream(), Stream.of("key"))
                .filter(option -> !given.contains(option))
                .findFirst()
                .ifPresent(option -> {
                    throw notOnce(option);
                });
        return new SinkStatement.Create(ifNotExists, view, into, options, key, in.accept("stopped"));
    }

    private Into into() {
        if (in.accept("postgres")) {
            return Into.POSTGRES;
        }
        if (in.accept("kafka")) {
            return Into.KAFKA;
        }
        throw new SqlException(SqlState.SYNTAX_ERROR, "a sink writes INTO POSTGRES or INTO KAFKA");
    }

    private static SqlException notOnce(String option) {
        return new SqlException(SqlState.SYNTAX_ERROR, "the option \"" + option + "\" must be given once");
    }
}
