package io.freshet.expr.resolve;

import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import java.util.List;

/**
 * Builds typed expressions by PostgreSQL's rules: picks overloads, inserts casts, parses quoted literals once their
 * type is known, and folds constants. Use one for each statement, because it remembers the types that the statement's
 * parameters turn out to have. What PostgreSQL refuses is refused with the same SQLSTATE.
 */
public final class Resolver {
    /** For a statement whose client declared no parameter types. */
    public Resolver() {}

    /** @param declared the client's parameter types, {@link SqlType#UNKNOWN} where it left the choice to us */
    public Resolver(List<SqlType> declared) {}

    /** The parameter at {@code index} (0 for {@code $1}), with the type that it has so far. */
    public Expr parameter(int index) {
        throw todo();
    }

    /** Every parameter's type, declared or inferred; 42P18 if one is still unknown. */
    public List<SqlType> parameterTypes() {
        throw todo();
    }

    /** A numeric literal, with its sign if it has one: integer, bigint or numeric, whichever first holds it. */
    public static Expr number(String literal) {
        throw todo();
    }

    /** A value that is this error wherever it is needed, such as in the CASE branch that is taken. */
    public static Expr raise(SqlState state, String message, SqlType type) {
        throw todo();
    }

    /**
     * A function call, by its lower-case name. Special syntax takes PostgreSQL's names: {@code extract(text, x)},
     * {@code substring}, {@code position(string, sought)}, {@code btrim}/{@code ltrim}/{@code rtrim},
     * {@code overlay}, {@code timezone(zone, x)}, {@code like_escape}, {@code similar_to_escape}. Also handles
     * {@code coalesce}, {@code nullif}, {@code greatest}, {@code least}, {@code now}, {@code current_timestamp},
     * {@code current_date} and {@code localtimestamp}.
     */
    public Expr function(String name, List<Expr> arguments) {
        throw todo();
    }

    /** A binary operator, comparisons included. LIKE is {@code ~~}, ILIKE {@code ~~*}, NOT LIKE {@code !~~}. */
    public Expr operator(String symbol, Expr left, Expr right) {
        throw todo();
    }

    /** A prefix operator. */
    public Expr operator(String symbol, Expr operand) {
        throw todo();
    }

    /** {@code left IS DISTINCT FROM right}. */
    public Expr isDistinct(Expr left, Expr right) {
        throw todo();
    }

    /** {@code operand IN (items)}. */
    public Expr in(Expr operand, List<Expr> items) {
        throw todo();
    }

    /** {@code left symbol ANY (array)}, or {@code ALL}. */
    public Expr quantified(String symbol, boolean all, Expr left, Expr array) {
        throw todo();
    }

    /** {@code ARRAY[elements]}. */
    public Expr array(List<Expr> elements) {
        throw todo();
    }

    /** {@code container[index]}. */
    public Expr subscript(Expr container, Expr index) {
        throw todo();
    }

    /** A searched CASE. Without an ELSE, pass a NULL of unknown type. */
    public Expr caseWhen(List<Expr.When> branches, Expr otherwise) {
        throw todo();
    }

    /** The operand of {@code construct} (WHERE, AND, NOT...) as a boolean; 42804 if it is something else. */
    public Expr condition(Expr operand, String construct) {
        throw todo();
    }

    /** Converts to the type, modifier included; 42846 if the context has no such cast. */
    public Expr cast(Expr operand, SqlType type, CastContext context) {
        throw todo();
    }

    /** Converts for storing in a column; 42804, naming the column, if no assignment cast does. */
    public Expr assign(Expr value, SqlType type, String column) {
        throw todo();
    }

    /** Makes text of what is still unknown, as a select list, GROUP BY or ORDER BY does. */
    public Expr settle(Expr operand) {
        throw todo();
    }

    /** Casts all to their {@link #commonType}. */
    public List<Expr> unify(String construct, List<Expr> operands) {
        throw todo();
    }

    /** The type of a column of {@code construct} (UNION, VALUES, CASE...) that takes these; 42804 if there is none. */
    public static SqlType commonType(String construct, List<SqlType> types) {
        throw todo();
    }

    public static boolean canCast(SqlType from, SqlType to, CastContext context) {
        throw todo();
    }

    /** Whether the name is that of an aggregate function. */
    public static boolean isAggregate(String name) {
        throw todo();
    }

    /** An aggregate call; {@code count(*)} has no arguments. */
    public io.freshet.expr.aggregate.AggregateSignature aggregate(String name, List<Expr> arguments) {
        throw todo();
    }

    private static UnsupportedOperationException todo() {
        return new UnsupportedOperationException();
    }
}
