package io.freshet.sql.syntax;

import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.ObjectKind;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.ObjectStatement;
import io.freshet.sql.ast.ObjectStatement.Target;
import io.freshet.sql.ast.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** DROP, COMMENT, and the forms of ALTER that objects of many kinds have. */
final class ObjectParser {
    private final Tokens in;
    private final CommandParser commands;
    private final FunctionParser functions;

    ObjectParser(Tokens in, CommandParser commands, FunctionParser functions) {
        this.in = in;
        this.commands = commands;
        this.functions = functions;
    }

    /** Null if another kind of statement comes next. */
    @Nullable
    ObjectStatement statement() {
        if (in.accept("comment", "on")) {
            return comment();
        }
        if (in.accept("drop", "owned", "by")) {
            return new ObjectStatement.Owned(in.commaList(in::role), null, cascade());
        }
        if (in.accept("reassign", "owned", "by")) {
            List<String> roles = in.commaList(in::role);
            in.expect("to");
            return new ObjectStatement.Owned(roles, in.role(), false);
        }
        return in.attempt(() -> in.accept("drop") ? drop() : in.accept("alter") ? alter() : null);
    }

    private @Nullable ObjectKind kind() {
        for (ObjectKind kind : ObjectKind.values()) {
            if (in.accept(kind.toString().split(" ", -1))) {
                return kind;
            }
        }
        return in.accept("user") ? ObjectKind.ROLE : null;
    }

    private Target target(ObjectKind kind) {
        return switch (kind) {
            case ROLE -> new Target(kind, new Name(null, in.role()), null);
            case SCHEMA, SOURCE, SINK, DATABASE -> new Target(kind, new Name(null, in.name()), null);
            case TABLE, MATERIALIZED_VIEW, VIEW, INDEX -> new Target(kind, in.qualifiedName(), null);
            case FUNCTION ->
                new Target(
                        kind,
                        in.qualifiedName(),
                        in.sees("(")
                                ? functions.parameters().stream()
                                        .map(Statement.Column::type)
                                        .toList()
                                : null);
        };
    }

    private @Nullable ObjectStatement drop() {
        ObjectKind kind = kind();
        if (kind == null || kind == ObjectKind.SOURCE || kind == ObjectKind.ROLE || kind == ObjectKind.DATABASE) {
            return null;
        }
        if (kind == ObjectKind.INDEX) {
            in.accept("concurrently");
        }
        boolean ifExists = in.accept("if", "exists");
        return new ObjectStatement.Drop(in.commaList(() -> target(kind)), ifExists, cascade());
    }

    private boolean cascade() {
        return !in.accept("restrict") && in.accept("cascade");
    }

    private @Nullable ObjectStatement alter() {
        ObjectKind kind = kind();
        if (kind == null || kind == ObjectKind.SOURCE || kind == ObjectKind.SINK) {
            return null;
        }
        boolean ifExists = in.accept("if", "exists");
        in.accept("only");
        Target target = kind == ObjectKind.ROLE && in.accept("all")
                ? new Target(ObjectKind.DATABASE, new Name(null, CatalogObject.DATABASE.name()), null)
                : target(kind);
        ObjectStatement.Alteration alteration = kind == ObjectKind.ROLE || kind == ObjectKind.DATABASE
                ? configuration()
                : in.accept("rename", "to")
                        ? new ObjectStatement.Rename(in.name())
                        : in.accept("set", "schema")
                                ? new ObjectStatement.Move(in.name())
                                : in.accept("owner", "to") ? new ObjectStatement.SetOwner(in.role()) : null;
        return alteration == null ? null : new ObjectStatement.Alter(target, ifExists, alteration);
    }

    private ObjectStatement.@Nullable Configure configuration() {
        if (in.accept("in", "database") && !in.name().equals(CatalogObject.DATABASE.name())) {
            throw new SqlException(SqlState.INVALID_CATALOG_NAME, "the only database is \"freshet\"");
        }
        if (in.accept("reset")) {
            return new ObjectStatement.Configure(commands.settingOrAll(), null);
        }
        if (!in.accept("set")) {
            return null;
        }
        if (!(commands.set() instanceof Command.SetSetting set) || set.local()) {
            throw in.syntaxError();
        }
        return new ObjectStatement.Configure(set.name(), set.value());
    }

    private ObjectStatement comment() {
        if (!in.accept("column")) {
            ObjectKind kind = kind();
            if (kind == null) {
                throw SqlException.unsupported("COMMENT ON " + in.label().toUpperCase(Locale.ROOT));
            }
            return new ObjectStatement.Comment(target(kind), "", commentText());
        }
        Token first = in.peek();
        List<String> parts = new ArrayList<>(List.of(in.name()));
        do {
            in.expect(".");
            parts.add(in.label());
        } while (in.sees("."));
        String column = parts.removeLast();
        return new ObjectStatement.Comment(
                new Target(ObjectKind.TABLE, in.toName(parts, first), null), column, commentText());
    }

    private @Nullable String commentText() {
        in.expect("is");
        String text = in.accept("null") ? "" : in.expect(Token.Kind.STRING);
        return text.isEmpty() ? null : text;
    }
}
