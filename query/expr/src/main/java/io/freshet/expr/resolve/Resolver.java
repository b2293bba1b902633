package io.freshet.expr.resolve;

import io.freshet.core.Check;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collated;
import io.freshet.expr.Collation;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.aggregate.AggregateSignature;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.CatalogSets;
import io.freshet.expr.function.FollowedTypeFunctions;
import io.freshet.expr.function.SetFunctions;
import io.freshet.expr.function.Signature;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Integers;
import io.freshet.expr.value.ValueType;
import java.math.BigInteger;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds typed expressions by PostgreSQL's rules: picks overloads, inserts casts, parses quoted literals once their
 * type is known, and folds constants. Use one for each statement, because it remembers the types that the statement's
 * parameters turn out to have. What PostgreSQL refuses is refused with the same SQLSTATE.
 */
public final class Resolver {
    private final Coercion coercion;
    private final Conventions conventions;
    private final Predicates predicates;
    private final SpecialForms specialForms;

    /** For a statement whose client declared no parameter types. */
    public Resolver() {
        this(List.of(), Conventions.PLAIN);
    }

    /** @param declared the client's parameter types, {@link SqlType#UNKNOWN} where it left the choice to us */
    public Resolver(List<SqlType> declared, Conventions conventions) {
        this.conventions = conventions;
        this.coercion = new Coercion(declared, conventions);
        this.predicates = new Predicates(coercion, conventions);
        this.specialForms = new SpecialForms(this, predicates);
    }

    public CallCollations callCollations() {
        return new CallCollations(conventions);
    }

    /** From here on 'now', 'today' and the like are read once, at this time, as they are in a view or a default. */
    public void fixRelativeTimes(long unixMicros) {
        coercion.fixNow(unixMicros);
    }

    /** From here on literals are read in this time zone, where null is UTC, whichever the statement computes in. */
    public void readLiteralsIn(@Nullable String zone) {
        coercion.readLiteralsIn(zone);
    }

    /** From here on nothing is computed that depends on the time zone, which {@link Zoning#moveTo} gives later. */
    public void leaveZoneOpen() {
        coercion.leaveZoneOpen();
    }

    /** From here on this makes the casts to {@code regclass} and its like, unless it gives null. */
    public void findNamesBy(BiFunction<Expr, SqlType, @Nullable Expr> cast) {
        coercion.toObjectName = cast;
    }

    /** Has this very literal, which has no type yet, changed if it comes to be text as it would in PostgreSQL. */
    public void whenReadAsText(Expr literal, UnaryOperator<Expr> change) {
        coercion.asText.put(literal, change);
    }

    /** From here on these hear of each use of the clock, and of each literal such as 'today', whether or not that is fixed. */
    public void reportTimesTo(Runnable onClock, Runnable onRelativeTime) {
        coercion.onClock = onClock;
        coercion.onRelativeTime = onRelativeTime;
    }

    /** From here on this hears what each literal is read as whose value its text doesn't settle: a label, or a time such as 'today'. */
    public void reportLiteralsTo(BiConsumer<Expr, Expr> listener) {
        coercion.onLiteral = listener;
    }

    Expr now() {
        coercion.onClock.run();
        return new Expr.Now();
    }

    /** The parameter at {@code index} (0 for {@code $1}), with the type that it has so far. */
    public Expr parameter(int index) {
        return coercion.parameter(index);
    }

    /** Every parameter's type, declared or inferred; 42P18 if one is still unknown. */
    public List<SqlType> parameterTypes() {
        return coercion.parameterTypes();
    }

    /** A numeric literal, with its sign if it has one: integer, bigint or numeric, whichever first holds it. */
    public static Expr number(String literal) {
        Datum value = ValueType.of(SqlType.NUMERIC).parse(literal);
        BigInteger whole = Integers.parse(literal);
        if (whole == null || whole.bitLength() >= Long.SIZE) {
            return new Expr.Literal(value, SqlType.NUMERIC);
        }
        return whole.bitLength() < Integer.SIZE ? Exprs.int4(whole.intValue()) : Exprs.int8(whole.longValue());
    }

    /** A value that is this error wherever it is needed, such as in the CASE branch that is taken. */
    public static Expr raise(SqlState state, String message, SqlType type) {
        return new Expr.Literal(new Datum.Failure(new SqlError(state, message)), type);
    }

    /**
     * A function call, by its lower-case name. Special syntax takes PostgreSQL's names: {@code extract(text, x)},
     * {@code substring}, {@code position(string, sought)}, {@code btrim}/{@code ltrim}/{@code rtrim},
     * {@code overlay}, {@code timezone(zone, x)}, {@code like_escape}, {@code similar_to_escape}. Also handles
     * {@code coalesce}, {@code nullif}, {@code greatest}, {@code least}, {@code now}, {@code current_timestamp},
     * {@code current_date} and {@code localtimestamp}.
     */
    public Expr function(String name, List<Expr> arguments) {
        Expr special = specialForms.of(name, arguments);
        return special != null ? special : call(name, arguments);
    }

    /** A binary operator, comparisons included. LIKE is {@code ~~}, ILIKE {@code ~~*}, NOT LIKE {@code !~~}. */
    public Expr operator(String symbol, Expr left, Expr right) {
        Comparison comparison = Comparison.ofSymbol(symbol);
        return comparison != null ? predicates.compare(comparison, left, right) : call(symbol, List.of(left, right));
    }

    /** A prefix operator. */
    public Expr operator(String symbol, Expr operand) {
        return call(symbol, List.of(operand));
    }

    /** {@code left IS DISTINCT FROM right}. */
    public Expr isDistinct(Expr left, Expr right) {
        if (left.equals(Exprs.nullOf(SqlType.UNKNOWN)) || right.equals(Exprs.nullOf(SqlType.UNKNOWN))) {
            return Exprs.not(new Expr.IsNull(settle(left.equals(Exprs.nullOf(SqlType.UNKNOWN)) ? right : left)));
        }
        return predicates.compare(Comparison.DISTINCT, left, right);
    }

    /** {@code operand IN (items)}. */
    public Expr in(Expr operand, List<Expr> items) {
        return predicates.in(operand, items);
    }

    /** {@code left symbol ANY (array)}, or {@code ALL}. */
    public Expr quantified(String symbol, boolean all, Expr left, Expr array) {
        return predicates.quantified(symbol, all, left, array);
    }

    /** {@code operand COLLATE collation}, where null is the default. */
    public Expr collate(Expr operand, @Nullable Collation collation) {
        Expr string = settle(operand);
        if (!string.type().isCollatable()) {
            throw new SqlException(SqlState.DATATYPE_MISMATCH, "collations are not supported by type " + string.type());
        }
        Collation chosen = collation != null
                ? Encodings.collation(conventions.encoding(), collation)
                : SqlType.TEXT.with(conventions.defaultOf(List.of(string))).collation();
        SqlType type = string.type().with(new Collated(chosen, Collated.Strength.EXPLICIT));
        return string instanceof Expr.Column ? new Expr.Cast(string, type, false) : Conventions.relabel(string, type);
    }

    /** {@code operand IS NULL}, or IS NOT NULL. Of a composite, both ask about all its fields. */
    public Expr isNull(Expr operand, boolean negated) {
        if (!(operand.type().detail() instanceof TypeDetail.Opaque opaque && opaque.composite())) {
            return negated ? new Expr.Not(new Expr.IsNull(operand)) : new Expr.IsNull(operand);
        }
        Expr ofFields = quantified(
                "=",
                true,
                negated ? Exprs.FALSE : Exprs.TRUE,
                call(FollowedTypeFunctions.NULL_FIELDS, List.of(operand)));
        return new Expr.Coalesce(List.of(ofFields, negated ? Exprs.FALSE : Exprs.TRUE), SqlType.BOOLEAN);
    }

    /** {@code ARRAY[elements]}. */
    public Expr array(List<Expr> elements) {
        if (elements.isEmpty()) {
            throw new SqlException(SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        List<Expr> unified = unify("ARRAY", elements);
        SqlType element = unified.getFirst().type();
        if (isAnyArray(element)) {
            throw ArrayValues.multidimensional();
        }
        return Evaluator.foldNode(new Expr.Call(Builtins.ARRAY, unified, element.array()));
    }

    /** {@code container[index]}. */
    public Expr subscript(Expr container, Expr index) {
        return Subscripts.of(this, container, index);
    }

    /** A searched CASE. Without an ELSE, pass a NULL of unknown type. */
    public Expr caseWhen(List<Expr.When> branches, Expr otherwise) {
        // PostgreSQL lets the ELSE lead the choice of type.
        List<Expr> results = unify(
                "CASE",
                Stream.concat(Stream.of(otherwise), branches.stream().map(Expr.When::result))
                        .toList());
        List<Expr.When> typed = IntStream.range(0, branches.size())
                .mapToObj(i -> new Expr.When(condition(branches.get(i).condition(), "CASE/WHEN"), results.get(i + 1)))
                .toList();
        return Evaluator.foldNode(
                new Expr.Case(typed, results.getFirst(), results.getFirst().type()));
    }

    /** The operand of {@code construct} (WHERE, AND, NOT...) as a boolean; 42804 if it is something else. */
    public Expr condition(Expr operand, String construct) {
        if (!canCast(operand.type(), SqlType.BOOLEAN, CastContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "argument of " + construct + " must be type boolean, not type " + operand.type());
        }
        return cast(operand, SqlType.BOOLEAN, CastContext.ASSIGNMENT);
    }

    /** Converts to the type, modifier included; 42846 if the context has no such cast. */
    public Expr cast(Expr operand, SqlType type, CastContext context) {
        return coercion.cast(operand, type, context);
    }

    /** Converts for storing in a column; 42804, naming the column, if no assignment cast does. */
    public Expr assign(Expr value, SqlType type, String column) {
        if (!canCast(value.type(), type, CastContext.ASSIGNMENT)
                || Coercion.isOtherCurrency(conventions.complete(type, List.of(value)), type)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "column \"" + column + "\" is of type " + type.withoutModifier() + " but expression is of type "
                            + value.type().withoutModifier());
        }
        return cast(value, type, CastContext.ASSIGNMENT);
    }

    /** The only argument that tells a polymorphic function its type, which so must have one. */
    public static Expr determinate(Expr argument) {
        if (argument.type().kind() == TypeKind.UNKNOWN) {
            throw PostgresOverloads.indeterminate();
        }
        return argument;
    }

    /** Makes text of what is still unknown, as a select list, GROUP BY or ORDER BY does. */
    public Expr settle(Expr operand) {
        Expr latest = latest(operand);
        return latest.type().kind() == TypeKind.UNKNOWN
                ? cast(latest, SqlType.TEXT, CastContext.IMPLICIT)
                : withDefaultCollation(latest);
    }

    /** A parameter's type has no collation, so one that is passed on as it is takes the default here. */
    Expr withDefaultCollation(Expr operand) {
        SqlType type = operand.type();
        return operand instanceof Expr.Param
                        && (type.isCollatable() || type.scalar().kind() == TypeKind.JSONB)
                ? cast(operand, type, CastContext.IMPLICIT)
                : operand;
    }

    /** Casts all to their {@link #commonType}. */
    public List<Expr> unify(String construct, List<Expr> operands) {
        List<SqlType> types = operands.stream()
                .map(operand -> operand.type().with(conventions.collationOf(List.of(operand))))
                .toList();
        SqlType common = conventions.complete(commonType(construct, types), operands);
        return operands.stream()
                .map(operand -> cast(operand, common, CastContext.IMPLICIT))
                .map(operand -> conventions.origins() == null ? operand : Conventions.relabel(operand, common))
                .toList();
    }

    /** The type of a column of {@code construct} (UNION, VALUES, CASE...) that takes these; 42804 if there is none. */
    public SqlType commonType(String construct, List<SqlType> types) {
        SqlType common = CastRules.commonCandidate(types);
        if (common == null) {
            String names = types.stream()
                    .filter(type -> type.kind() != TypeKind.UNKNOWN)
                    .map(type -> type.withoutModifier().toString())
                    .distinct()
                    .collect(Collectors.joining(" and "));
            throw new SqlException(SqlState.DATATYPE_MISMATCH, construct + " types " + names + " cannot be matched");
        }
        return conventions.uniting(common, types);
    }

    public static boolean canCast(SqlType from, SqlType to, CastContext context) {
        return CastRules.allows(from, to, context);
    }

    /** The overloads of a function or aggregate that PostgreSQL has built in, or Freshet. */
    public static List<Signature> overloadsOf(String name) {
        return Stream.concat(PostgresOverloads.of(name).stream(), Builtins.signatures(name).stream())
                .toList();
    }

    /** A parameter with the type that it has been given since, or else the same. */
    public Expr latest(Expr operand) {
        return operand instanceof Expr.Param param && param.type().kind() == TypeKind.UNKNOWN
                ? parameter(param.index())
                : operand;
    }

    /** Whether the name is that of an aggregate function. */
    public static boolean isAggregate(String name) {
        return Aggregates.named(name) != null;
    }

    /** An aggregate call; {@code count(*)} has no arguments. */
    public AggregateSignature aggregate(String name, List<Expr> arguments) {
        Aggregates.Overloaded aggregate = Check.notNull(Aggregates.named(name), "aggregate " + name);
        Exactness.checkTypes(name, arguments);
        Overloads.Choice choice = Overloads.choose(name, aggregate.signatures(), types(arguments));
        if (aggregate.kind() == AggregateKind.ARRAY_AGG
                && isAnyArray(arguments.getFirst().type())) {
            throw ArrayValues.multidimensional();
        }
        List<Expr> operands = Exactness.checked(name, coercion.arguments(arguments, choice.parameters()));
        return new AggregateSignature(
                aggregate.kind(), operands, conventions.complete(choice.result().with(null), arguments));
    }

    /** The array of one column of a set-returning function. It is never folded, since a plan would then hold it whole. */
    public Expr setColumn(String name, SetFunctions.Output column, List<Expr> arguments) {
        // The list of PostgreSQL's overloads would refuse the catalogs' types.
        return call(CatalogSets.outputs(name).isEmpty() ? name : column.array(), column.array(), arguments);
    }

    /** A call that stays one even if its arguments are constants. */
    public Expr unfolded(String name, List<Expr> arguments) {
        return call(name, name, arguments);
    }

    private Expr call(String name, List<Expr> arguments) {
        return coercion.folded(call(name, name, arguments));
    }

    private Expr call(String written, String name, List<Expr> given) {
        List<Expr> arguments = Exactness.onlyCarries(name, given)
                ? DelimitedArrays.asWrittenBy(name, given, coercion)
                : given.stream().map(Coercion::computable).toList();
        Expr caseless = new CitextCalls(this).rewrite(name, arguments);
        if (caseless != null) {
            return caseless;
        }
        Exactness.checkTypes(name, arguments);
        Overloads.Choice choice = Overloads.choose(written, Builtins.signatures(name), types(arguments));
        IntStream.range(0, arguments.size())
                .filter(choice::takesAny)
                .forEach(place -> coercion.asText.remove(arguments.get(place)));
        List<Expr> operands = Exactness.checked(name, coercion.arguments(arguments, choice.parameters()));
        return coercion.inZone(Encodings.guard(
                conventions.encoding(),
                new Expr.Call(
                        Builtins.nameInPlans(name, operands),
                        operands,
                        conventions.complete(choice.result().with(conventions.ofResult(name)), arguments))));
    }

    /** A followed array of several dimensions is only its text here. */
    private static boolean isAnyArray(SqlType type) {
        return type.isArray()
                || (type.detail() instanceof TypeDetail.Opaque opaque
                        && opaque.name().endsWith("[]"));
    }

    private static List<SqlType> types(List<Expr> expressions) {
        return expressions.stream().map(Expr::type).toList();
    }

    /** Binds a text whose literals are read in the zone, for the enums and at the time of its writing. With a time of 0 they follow the clock. */
    public <T> T asWritten(
            @Nullable String zone, long unixMicros, List<TypeDetail.Enumeration> enums, Supplier<T> binder) {
        return coercion.asWritten(zone, unixMicros, enums, binder);
    }
}
