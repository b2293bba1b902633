package io.freshet.expr.resolve;

import io.freshet.expr.Collated;
import io.freshet.expr.Expr;
import java.util.List;

/** The collations that pass into an SQL function's body, and out of it. */
public final class CallCollations {
    private final Conventions conventions;

    CallCollations(Conventions conventions) {
        this.conventions = conventions;
    }

    /** The arguments of a function in SQL as its body sees them: all with the call's collation, which is not explicit there. */
    public List<Expr> asParameters(List<Expr> arguments) {
        Collated common = conventions.collationOf(arguments);
        if (common == null || !common.isOwn() || common.isConflict()) {
            return arguments;
        }
        return arguments.stream()
                .map(argument -> argument.type().isCollatable()
                        ? Conventions.relabel(argument, argument.type().with(common.asColumn()))
                        : argument)
                .toList();
    }

    /** What a function's body gives, with the collation of these arguments, or else the default of the database that it comes from. */
    public Expr asResult(Expr value, List<Expr> arguments) {
        if (!value.type().isCollatable()) {
            return value;
        }
        Collated common = conventions.collationOf(arguments);
        if (common != null && common.isOwn()) {
            return common.isConflict()
                    ? value
                    : Conventions.relabel(value, value.type().with(common));
        }
        Collated ofBody = value.type().scalar().collated();
        return ofBody != null && ofBody.isOwn()
                ? Conventions.relabel(value, value.type().with(conventions.defaultOf(List.of(value))))
                : value;
    }
}
