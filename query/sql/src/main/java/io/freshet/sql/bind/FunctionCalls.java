package io.freshet.sql.bind;

import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.InlinedQuery;
import io.freshet.catalog.Reference;
import io.freshet.catalog.Trades;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.Wording;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collated;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Query;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Subquery;
import io.freshet.sql.rel.WrittenCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Puts the body of a function that CREATE FUNCTION has made in the place of its call. */
final class FunctionCalls {
    /** Each call nests its arguments within its body, and whatever walks an expression recurses. */
    private static final int MOST_DEPTH = 300;

    private final Context context;
    private final Scope scope;

    FunctionCalls(Context context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    Expr value(Name name, List<Expr> given) {
        InlinedDef.Function function = new FunctionChoice(context).choose(name, given);
        if (function.returnsSet()) {
            throw SqlException.unsupported(name + "(), which gives rows, outside FROM");
        }
        List<Expr> arguments = arguments(function, given);
        Expr value = value(function, arguments);
        return context.mayGroup(scope) && !ColumnIds.usedBy(arguments).isEmpty()
                ? new WrittenCalls.Call(function.id(), arguments, value).toExpr()
                : value;
    }

    /** A call that has been bound, over what its arguments are once the rows are grouped. */
    Expr again(long function, List<Expr> arguments) {
        return value((InlinedDef.Function) context.catalog().inlined(function).orElseThrow(), arguments);
    }

    private Expr value(InlinedDef.Function function, List<Expr> written) {
        String name = function.name().name();
        List<Expr> arguments = Lists.map(written, WrittenCalls::inlined);

        Expr value = scope.level().subquery(List.of(function.id(), arguments, context.effects.isEarly), () -> {
            Selection body = body(function, arguments);
            if (body.rel().equals(Rel.UNIT)) {
                return body.values().getFirst();
            }
            scope.level().sets.refuse(ColumnIds.usedBy(arguments), "an argument of " + name + "()");
            if (scope.level().windows.occurIn(ColumnIds.usedBy(arguments))) {
                throw SqlException.unsupported(
                        "a window function as an argument of " + name + "(), which has a subquery,");
            }
            Selection first = new Selection(body.rel(), body.fields(), body.order(), Selection.NO_COUNT, Exprs.int8(1))
                    .cut(context);
            return context.subqueries.placeholder(new Subquery(
                    Subquery.Kind.SCALAR, first.rel(), first.values().getFirst(), Exprs.TRUE));
        });
        Expr isCalled = isCalled(function, arguments);
        Expr result = isCalled.equals(Exprs.TRUE)
                ? value
                : Conditions.choose(
                        isCalled,
                        context.subqueries.guarded(value, () -> isCalled),
                        Exprs.nullOf(value.type()),
                        value.type());
        requireShallow(context.repeated(result, 1), 0);
        context.ownRows.noteCall(result);
        if (context.inlining.headerOf(function).isVolatile()) {
            scope.level().volatileCalls.or(Exprs.columns(context.subqueries.unguarded(result)));
        }
        return context.resolver.callCollations().asResult(result, arguments);
    }

    /** The rows of a call in FROM, or nothing if the function gives one value. */
    Optional<Input> rows(From.TableFunction call, List<Expr> given) {
        InlinedDef.Function function = new FunctionChoice(context).choose(call.name(), given);
        if (!function.returnsSet()) {
            return Optional.empty();
        }
        if (call.withOrdinality()) {
            throw SqlException.unsupported("WITH ORDINALITY for " + call.name() + "()");
        }
        List<Expr> arguments = arguments(function, given);
        // PostgreSQL puts any other function's query in the place of its call, and takes its rows one by one.
        boolean runsWhole =
                function.strict() || context.inlining.headerOf(function).isVolatile();
        Selection body = runsWhole && context.ownRows.precedesWrites(call, arguments)
                ? context.effects.beforeAnyWrite(() -> body(function, arguments))
                : body(function, arguments);
        String usual = call.alias() == null ? call.name().name() : call.alias().name();
        List<String> names =
                Lists.map(function.columns(), column -> column.name().isEmpty() ? usual : column.name());
        // One column is a value of the call's, and several are the fields of a row.
        boolean isScalar = names.size() == 1;
        Input rows = Selection.ordered(
                        context.subqueries.filter(body.rel(), isCalled(function, arguments)),
                        Field.zip(
                                names,
                                Lists.map(
                                        body.values(),
                                        value -> context.resolver
                                                .callCollations()
                                                .asResult(value, isScalar ? arguments : List.of()))),
                        body.order())
                .toInput(context, call.name().name());
        if (isScalar) {
            context.rows.noteScalar(rows.names().fields().getFirst().value());
        }
        return Optional.of(rows);
    }

    private static Expr isCalled(InlinedDef.Function function, List<Expr> arguments) {
        return function.strict() ? Exprs.and(Lists.map(arguments, Conditions::isNotNull)) : Exprs.TRUE;
    }

    private static void requireShallow(Expr value, int depth) {
        if (depth > MOST_DEPTH) {
            throw new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "calls of functions are nested too deeply");
        }
        value.children().forEach(child -> requireShallow(child, depth + 1));
    }

    private List<Expr> arguments(InlinedDef.Function function, List<Expr> given) {
        List<Expr> arguments = new ArrayList<>();
        for (ColumnDef parameter : function.parameters()) {
            arguments.add(
                    arguments.size() < given.size()
                            ? context.resolver.cast(given.get(arguments.size()), parameter.type(), CastContext.IMPLICIT)
                            : defaultOf(function, arguments.size()));
        }
        if (!function.quoted() && arguments.stream().anyMatch(this::hasOwnCollation)) {
            throw SqlException.unsupported("an argument of " + function.writtenName()
                    + "() with a collation of its own, unless the function's body is quoted,");
        }
        return arguments;
    }

    /** It is bound in each statement, whose database may give its text another collation. */
    private Expr defaultOf(InlinedDef.Function function, int place) {
        ColumnDef parameter = function.parameters().get(place);
        Expression written =
                context.inlining.headerOf(function).parameters().get(place).defaultValue();
        if (written == null) {
            return parameter.defaultOrNull(context.environment.zone());
        }
        context.inlining.countUseOf(function.header());
        InlinedQuery query = function.query();
        return context.within(
                new BoundText(Wording.NONE),
                null,
                () -> context.resolver.asWritten(
                        query.timeZone(),
                        query.writtenAt(),
                        List.of(),
                        () -> context.resolver.assign(
                                new ExpressionBinder(context, Scope.root(Clause.DEFAULT)).bind(written),
                                parameter.type(),
                                parameter.name())));
    }

    /** PostgreSQL runs an unquoted body in the default collation, and gives its result the argument's. */
    private boolean hasOwnCollation(Expr argument) {
        Collated own = argument.type().scalar().collated();
        return own != null
                && own.strength().compareTo(Collated.Strength.DEFAULT) > 0
                && !own.collation()
                        .equals(context.resolver.collate(argument, null).type().collation());
    }

    private Selection body(InlinedDef.Function function, List<Expr> arguments) {
        if (context.inlining.headerOf(function).isVolatile()) {
            context.effects.addVolatile(function);
        }

        function.query().references().forEach(References::checkKnown);
        UnaryOperator<ViewDef> replanned = References.replannedIn(context);
        List<Reference> meanings = new KnownEnums(context.catalog()).withPresentIds(function.query(), replanned);
        Set<Long> outerScans = Set.copyOf(context.scanned);
        List<Need> outerNeeds = List.copyOf(context.needs);
        context.scanned.clear();
        context.needs.clear();
        InlinedQuery stored = function.query();
        Supplier<Selection> binder = () -> context.inlining.within(
                function,
                context.catalog(),
                query -> bindBody(
                        context,
                        query,
                        function.writtenName(),
                        function.parameters(),
                        context.resolver.callCollations().asParameters(arguments),
                        function.columns()));
        // PostgreSQL parses a quoted body at each call.
        Supplier<Selection> withLiterals = () -> function.quoted()
                ? context.resolver.asWritten(context.environment.zone(), 0, KnownEnums.in(meanings), binder)
                : context.resolver.asWritten(stored.timeZone(), stored.writtenAt(), KnownEnums.in(meanings), binder);
        try {
            return QuotedBodies.bind(
                    context,
                    function,
                    new References(context, meanings, replanned, References.Purpose.INLINING),
                    references -> context.within(
                            new BoundText(
                                    stored.wording(),
                                    function.quoted() ? null : context.inlining.spansOf(stored.sql())),
                            references,
                            withLiterals));
        } finally {

            // Under whatever view it is called, it reads with the rights of the statement's own role.
            context.scanned.forEach(id -> context.needs.add(new Need(Privilege.SELECT, id)));
            context.needs.stream()
                    .flatMap(need -> new Trades(context.catalog()).statedNeeds(function.id(), need))
                    .forEach(context.callersNeeds::add);
            context.lent.addAll(context.scanned);
            context.scanned.clear();
            context.scanned.addAll(outerScans);
            context.needs.clear();
            context.needs.addAll(outerNeeds);
        }
    }

    /** A body's rows, as the types of the results. Its parameters are the only names around it. */
    static Selection bindBody(
            Context context,
            Query body,
            String name,
            List<ColumnDef> parameters,
            List<Expr> arguments,
            List<ColumnDef> results) {
        List<Expr> outerArguments = context.arguments;
        context.arguments = arguments;
        try {
            Namespace names = Namespace.of(new Namespace.Range(
                    null, name, Field.zip(Lists.map(parameters, ColumnDef::name), arguments), List.of()));
            Selection rows = new QueryBinder(context)
                    .bind(body, Scope.root(Clause.PARAMETERS).seeing(names));
            List<Expr> values = new ArrayList<>();
            for (Expr value : rows.values()) {
                if (rows.fields().size() != results.size()
                        || !Resolver.canCast(
                                value.type(), results.get(values.size()).type(), CastContext.ASSIGNMENT)) {
                    break;
                }
                values.add(
                        context.resolver.cast(value, results.get(values.size()).type(), CastContext.ASSIGNMENT));
            }
            if (values.size() != results.size()) {
                throw new SqlException(
                        SqlState.INVALID_FUNCTION_DEFINITION,
                        "return type mismatch in function declared to return "
                                + (results.size() == 1 ? results.getFirst().type() : "record"));
            }
            return rows.withValues(values).cutKeepingOrder(context);
        } finally {
            context.arguments = outerArguments;
        }
    }
}
