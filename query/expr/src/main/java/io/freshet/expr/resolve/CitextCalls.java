package io.freshet.expr.resolve;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The operators and functions that ignore case for {@code citext}. The extension defines each by those of text, and so do we. */
final class CitextCalls {
    private static final Set<String> MATCHES = Set.of("~~", "!~~", "~", "!~");
    private static final Set<String> WITH_FLAGS =
            Set.of("regexp_match", "$regexp_matches", "regexp_split_to_array", "regexp_replace");

    private final Resolver resolver;

    CitextCalls(Resolver resolver) {
        this.resolver = resolver;
    }

    /** The operator on text that a pattern's operator stands for. */
    static String operator(String symbol, SqlType subject) {
        return subject.kind() == TypeKind.CITEXT && MATCHES.contains(symbol) ? symbol + "*" : symbol;
    }

    /** The call in terms of text, or null if it is not one of the extension's. */
    @Nullable
    Expr rewrite(String name, List<Expr> arguments) {
        List<TypeKind> kinds = arguments.stream()
                .limit(name.equals("replace") ? 3 : 2)
                .map(argument -> argument.type().kind())
                .toList();
        if (kinds.size() < 2 || !kinds.contains(TypeKind.CITEXT)) {
            return null;
        }
        boolean allCitext = kinds.stream().allMatch(kind -> kind == TypeKind.CITEXT || kind == TypeKind.UNKNOWN);
        if (MATCHES.contains(name)) {
            return allCitext || kinds.getFirst() == TypeKind.CITEXT
                    ? call(name + "*", text(arguments.get(0)), text(arguments.get(1)))
                    : null;
        }
        return allCitext
                ? function(name, text(arguments.get(0)), text(arguments.get(1)), arguments.subList(2, arguments.size()))
                : null;
    }

    private @Nullable Expr function(String name, Expr subject, Expr sought, List<Expr> rest) {
        if (WITH_FLAGS.contains(name)) {
            return withFlags(name, subject, sought, rest);
        }
        return switch (name + "/" + rest.size()) {
            case "strpos/0" -> call(name, call("lower", subject), call("lower", sought));
            case "replace/1" -> replace(subject, sought, text(rest.getFirst()));
            case "split_part/1" ->
                resolver.subscript(
                        call("regexp_split_to_array", subject, quoted(sought), Exprs.text("i")), rest.getFirst());
            case "translate/1" ->
                call(
                        name,
                        call(name, subject, call("lower", sought), rest.getFirst()),
                        call("upper", sought),
                        rest.getFirst());
            default -> null;
        };
    }

    /** Of two flags the later wins, so a "c" of the caller's still makes case count. */
    private @Nullable Expr withFlags(String name, Expr subject, Expr pattern, List<Expr> rest) {
        int before = name.equals("regexp_replace") ? 1 : 0;
        if (rest.size() < before
                || rest.size() > before + 1
                || (rest.size() > before && rest.getLast().type().kind().isInteger())) {
            return null;
        }
        List<Expr> arguments = new ArrayList<>(List.of(subject, pattern));
        arguments.addAll(rest.subList(0, before));
        arguments.add(rest.size() > before ? call("||", Exprs.text("i"), text(rest.getLast())) : Exprs.text("i"));
        return resolver.function(name, arguments);
    }

    private Expr replace(Expr subject, Expr sought, Expr replacement) {
        return call("regexp_replace", subject, quoted(sought), replacement, Exprs.text("gi"));
    }

    /** A pattern that matches the text itself. */
    private Expr quoted(Expr text) {
        return call("regexp_replace", text, Exprs.text("([^a-zA-Z_0-9])"), Exprs.text("\\\\\\1"), Exprs.text("g"));
    }

    private Expr text(Expr value) {
        return resolver.cast(value, SqlType.TEXT, CastContext.IMPLICIT);
    }

    private Expr call(String name, Expr... arguments) {
        return resolver.function(name, List.of(arguments));
    }
}
