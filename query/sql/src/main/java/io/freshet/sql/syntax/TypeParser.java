package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.function.Identifiers;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.syntax.Token.Kind;
import java.util.List;
import java.util.Set;

/** Names of types, and literals that begin with one. */
final class TypeParser {
    private static final Set<String> INTERVAL_FIELDS = Set.of("year", "month", "day", "hour", "minute", "second");

    private final Tokens in;

    TypeParser(Tokens in) {
        this.in = in;
    }

    TypeName type() {
        Token first = in.peek();
        TypeName type = scalarType();
        boolean array = in.accept("array");
        while (in.accept("[")) {
            if (in.sees(Kind.NUMBER)) {
                in.integer();
            }
            in.expect("]");
            array = true;
        }
        return in.placed(first, array ? new TypeName(type.name(), type.modifiers(), true) : type);
    }

    /** Whether something like {@code timestamp(3) with time zone '...'} comes next. */
    boolean seesTypedLiteral() {
        int ahead = in.sees("national", "character") || in.sees("national", "char") ? 2 : 1;
        if (in.peek(ahead).is(".")
                || in.peek(ahead).is("precision")
                || in.peek(ahead).is("varying")) {
            ahead += in.peek(ahead).is(".") ? 2 : 1;
        }
        if (in.peek(ahead).is("(")) {
            do {
                ahead += 2;
            } while (in.peek(ahead - 1).kind() == Kind.NUMBER && in.peek(ahead).is(","));
            if (!in.peek(ahead++).is(")")) {
                return false;
            }
        }
        if ((in.peek(ahead).is("with") || in.peek(ahead).is("without"))
                && in.peek(ahead + 1).is("time")) {
            ahead += 3;
        }
        return in.peek(ahead).kind() == Kind.STRING;
    }

    Expression typedLiteral() {
        TypeName type = in.placed(in.peek(), scalarType());
        Expression text = in.placed(in.peek(), new Expression.Text(in.expect(Kind.STRING)));
        if (type.modifiers().isEmpty()) {
            type = switch (type.name()) {
                case "interval" -> interval();
                case "char", "character" -> new TypeName("bpchar", List.of(), false);
                default -> type;
            };
        }
        return new Expression.Cast(text, type);
    }

    private TypeName scalarType() {
        boolean exact = in.sees(Kind.QUOTED_NAME) || in.accept("pg_catalog", ".");
        if (!exact && !Keywords.canBeFunction(in.peek().text())) {
            throw in.syntaxError();
        }
        boolean national =
                !exact && (in.accept("nchar") || in.accept("national", "character") || in.accept("national", "char"));
        String name = national ? "character" : in.label();
        if (in.accept(".")) {
            name += "." + in.label();
        } else if (exact && name.equals("char")) {
            name = "pg_catalog.char";
        } else if (name.equals("interval") && !in.sees("(")) {
            return interval();
        } else if (in.sees("precision") || in.sees("varying")) {
            name += " " + in.label();
        }
        List<Integer> modifiers = modifiers();
        if (in.accept("with", "time", "zone")) {
            name += " with time zone";
        } else if (in.accept("without", "time", "zone")) {
            name += " without time zone";
        }
        return new TypeName(name, modifiers, false);
    }

    private TypeName interval() {
        String name = "interval";
        if (INTERVAL_FIELDS.contains(in.peek().syntax())) {
            name += " " + in.label();
            if (in.accept("to")) {
                name += " to " + in.label();
            }
        }
        return new TypeName(name, name.endsWith("second") ? modifiers() : List.of(), false);
    }

    /** The name in a COLLATE clause, without its schema. */
    String collation() {
        in.expect("collate");
        Name name = in.qualifiedName();
        // A followed database may have any other in a schema of its own.
        if (name.schema() != null
                && !name.schema().equals("pg_catalog")
                && List.of("default", "C", "POSIX").contains(name.name())) {
            in.refuseUnlessStored(
                    new SqlException(
                            SqlState.UNDEFINED_OBJECT,
                            "collation \"" + name + "\" for encoding \"UTF8\" does not exist"),
                    edits -> edits.replace(new Spans.Span(name.start(), name.end()), Identifiers.quote(name.name())));
        }
        return name.name();
    }

    List<Integer> modifiers() {
        return in.sees("(")
                ? in.parenthesizedList(() -> Math.clamp(in.integer(), Integer.MIN_VALUE, Integer.MAX_VALUE))
                : List.of();
    }
}
