package io.freshet.plan.read;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.value.ArrayValues;
import java.util.List;
import java.util.Set;

/** What makes it safe for a read to pass over rows. */
public final class Conditions {
    private static final Set<String> MATCHES = Set.of("~~", "!~~", "~~*", "!~~*");
    private static final Set<String> TOTAL = Set.of("lower", "upper", "length", "starts_with", "^@");

    private Conditions() {}

    /** Like {@link Exprs#canFail}, but it knows the calls that are common in filters. */
    public static boolean canFail(Expr expr) {
        if (expr instanceof Expr.Call call ? !isTotal(call) : failsItself(expr)) {
            return true;
        }
        for (Expr child : expr.children()) {
            if (canFail(child)) {
                return true;
            }
        }
        return false;
    }

    /**
     * The condition as a read tests it. A conjunct that can't fail rejects a row by being NULL too, whatever the others do. So
     * an index on its columns can leave that row out.
     */
    public static Expr asTested(Expr condition) {
        return !(condition instanceof Expr.And) || !canFail(condition)
                ? condition
                : Exprs.and(Exprs.conjuncts(condition).stream()
                        .map(test -> canFail(test) ? test : Exprs.isTrue(test))
                        .toList());
    }

    /** A condition with another that can't fail, and that only saves work. It is left out if it could hide a row on which the first fails. */
    public static Expr narrowed(Expr condition, Expr saving) {
        if (saving.equals(Exprs.TRUE) || canFail(condition)) {
            return condition;
        }
        return saving.equals(Exprs.FALSE) ? saving : Exprs.and(condition, saving);
    }

    /** {@code column = ANY (constant array)} as the OR that it stands for, and any other test as it is. */
    static Expr spelledOut(Expr test) {
        if (!(test instanceof Expr.Call(String name, List<Expr> arguments, var _))
                || !name.equals(Builtins.ANY)
                || !arguments.getFirst().equals(Exprs.text("="))
                || !(arguments.getLast() instanceof Expr.Literal array)
                || array.value() instanceof Datum.Failure) {
            return test;
        }
        Expr column =
                arguments.get(1) instanceof Expr.Cast cast && keepsBytes(cast) ? cast.operand() : arguments.get(1);
        List<Datum> elements = array.value().isNull() ? List.of() : ArrayValues.elements(array.value());
        return new Expr.Or(elements.stream()
                .<Expr>map(value -> new Expr.Compare(
                        Comparison.EQUAL,
                        column,
                        new Expr.Literal(value, array.type().elementType())))
                .toList());
    }

    static boolean isPrefixTest(Expr.Call call) {
        return call.name().equals("starts_with") || call.name().equals("^@");
    }

    static boolean keepsBytes(Expr.Cast cast) {
        TypeKind from = cast.operand().type().kind();
        return (from == TypeKind.VARCHAR || from == TypeKind.TEXT)
                && cast.type().kind() == TypeKind.TEXT
                && cast.type().hasUniqueEncoding()
                && cast.operand().type().hasUniqueEncoding();
    }

    private static boolean failsItself(Expr node) {
        return switch (node) {
            case Expr.Cast cast -> Exprs.canFail(cast.mapChildren(operand -> new Expr.Column(0, operand.type())));
            case Expr.Literal literal -> literal.value() instanceof Datum.Failure;
            default -> false;
        };
    }

    private static boolean isTotal(Expr.Call call) {
        List<Expr> arguments = call.arguments();
        if (call.name().equals(Builtins.ANY) || call.name().equals(Builtins.ALL)) {
            return arguments.getFirst() instanceof Expr.Literal symbol
                    && Comparison.ofSymbol(symbol.value().text()) != null;
        }
        if (MATCHES.contains(call.name())) {
            // Only a pattern that ends in its escape is refused.
            return arguments.stream().allMatch(Conditions::isPlainText)
                    && arguments.getLast() instanceof Expr.Literal pattern
                    && pattern.value() instanceof Datum.Bytes bytes
                    && !bytes.text().endsWith("\\");
        }
        return call.name().equals(Exprs.KEY)
                || (TOTAL.contains(call.name()) && arguments.stream().allMatch(Conditions::isPlainText));
    }

    private static boolean isPlainText(Expr value) {
        return value.type().kind() == TypeKind.TEXT && value.type().hasUniqueEncoding();
    }
}
