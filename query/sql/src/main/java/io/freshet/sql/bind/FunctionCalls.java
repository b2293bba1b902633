package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collated;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.Signature;
import io.freshet.expr.function.TypePattern;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.Catalog;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.InlinedDef;
import io.freshet.plan.QualifiedName;
import io.freshet.plan.Reference;
import io.freshet.plan.ViewDef;
import io.freshet.plan.Wording;
import io.freshet.plan.access.Need;
import io.freshet.plan.access.Privilege;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Query;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Subquery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Puts the body of a function that CREATE FUNCTION has made in the place of its call. */
final class FunctionCalls {
    /** Each call nests its arguments within its body, and whatever walks an expression recurses. */
    private static final int MOST_DEPTH = 300;

    /** What an argument adds to a function's fit. Each outweighs all the lesser ones together. */
    private static final long EXACT = 1_000_000;

    private static final long PREFERRED = 1_000;
    private static final Set<TypeKind> PREFERRED_KINDS =
            EnumSet.of(TypeKind.TEXT, TypeKind.FLOAT8, TypeKind.TIMESTAMPTZ, TypeKind.OID);

    private final Context context;
    private final Scope scope;

    FunctionCalls(Context context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    /** Whether the name is one that has meant such a function since its query was stored, whatever has been built in since. */
    boolean isKnown(Name name) {
        return context.text
                .meaningOf(name)
                .filter(mention -> mention.use() == Wording.Use.CALL
                        && mention.meant().name().equals(name.name()))
                .isPresent();
    }

    /** The functions that a name may mean. Of two with the same parameters, that is the one earlier in the search path. */
    List<InlinedDef.Function> candidates(Name name) {
        Catalog catalog = context.catalog();
        if (context.text.stored != null || catalog.inlined().isEmpty()) {
            return context
                    .text
                    .meaningOf(name)
                    .filter(_ -> isKnown(name))
                    .map(Wording.Mention::inlined)
                    .flatMap(catalog::inlined)
                    .map(InlinedDef.Function.class::cast)
                    .stream()
                    .toList();
        }
        Map<List<SqlType>, InlinedDef.Function> found = new LinkedHashMap<>();
        if (catalog.inlined().stream().anyMatch(each -> each.name().name().equals(name.name()))) {
            for (String schema : new Names(context).schemasFor(name)) {
                catalog.functions(new QualifiedName(schema, name.name()))
                        .forEach(function -> found.putIfAbsent(function.signature(), function));
            }
        }
        return List.copyOf(found.values());
    }

    /** Whether one suits the arguments better than any that is built in. Of two with the same parameters, that comes first. */
    boolean fitsBest(Name name, List<Expr> given) {
        InlinedDef.Function best = candidates(name).stream()
                .max(Comparator.comparingLong(function -> fit(function, given)))
                .orElseThrow();
        long own = fit(best, given);
        boolean isTied = false;
        for (Signature builtIn : Builtins.signatures(name.name())) {
            List<TypePattern> parameters = !builtIn.takes(given.size())
                    ? null
                    : IntStream.range(0, given.size())
                            .mapToObj(builtIn::parameter)
                            .toList();
            long other = parameters == null ? -1 : fit(parameters, given);
            if (other > own || patternsOf(best).equals(parameters)) {
                return false;
            }
            isTied |= other == own;
        }
        if (own >= 0 && isTied) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_FUNCTION, "function " + name + " is not unique for these arguments");
        }
        return own >= 0;
    }

    Expr value(Name name, List<Expr> given) {
        InlinedDef.Function function = choose(name, given);
        if (function.returnsSet()) {
            throw SqlException.unsupported(name + "(), which gives rows, outside FROM");
        }
        List<Expr> arguments = arguments(function, given);
        Expr value = scope.level().subquery(List.of(function.id(), arguments), () -> {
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
        return result;
    }

    /** The rows of a call in FROM, or nothing if the function gives one value. */
    Optional<Input> rows(From.TableFunction call, List<Expr> given) {
        InlinedDef.Function function = choose(call.name(), given);
        if (!function.returnsSet()) {
            return Optional.empty();
        }
        if (call.withOrdinality()) {
            throw SqlException.unsupported("WITH ORDINALITY for " + call.name() + "()");
        }
        List<Expr> arguments = arguments(function, given);
        Selection body = context.ownRows.precedesWrites(call, arguments)
                ? context.effects.beforeAnyWrite(() -> body(function, arguments))
                : body(function, arguments);
        String usual = call.alias() == null ? call.name().name() : call.alias().name();
        List<String> names =
                Lists.map(function.columns(), column -> column.name().isEmpty() ? usual : column.name());
        return Optional.of(Selection.ordered(
                        context.subqueries.filter(body.rel(), isCalled(function, arguments)),
                        Field.zip(names, body.values()),
                        body.order())
                .toInput(context, call.name().name()));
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

    /** As in PostgreSQL: the most arguments of exactly their types, and then the most that become a preferred type. */
    private InlinedDef.Function choose(Name name, List<Expr> given) {
        if (!context.hasSession() && !context.definesView()) {
            context.requireSession(name + "()");
        }
        TreeMap<Long, List<InlinedDef.Function>> byFit = candidates(name).stream()
                .collect(Collectors.groupingBy(function -> fit(function, given), TreeMap::new, Collectors.toList()));
        String call = name + "("
                + String.join(
                        ", ",
                        Lists.map(
                                given,
                                argument -> argument.type().withoutModifier().toString())) + ")";
        if (byFit.isEmpty() || byFit.lastKey() < 0) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function " + call + " does not exist");
        }
        List<InlinedDef.Function> best = byFit.lastEntry().getValue();
        if (best.size() > 1
                || leavesACategoryOpen(
                        byFit.tailMap(byFit.lastKey() / PREFERRED * PREFERRED).values().stream()
                                .flatMap(List::stream)
                                .toList(),
                        given)) {
            throw new SqlException(SqlState.AMBIGUOUS_FUNCTION, "function " + call + " is not unique");
        }
        context.text.mention(
                name,
                Wording.Use.CALL,
                context.text
                        .meaningOf(name)
                        .map(Wording.Mention::meant)
                        .orElse(best.getFirst().name()),
                best.getFirst().id());
        context.transcript.chose(name, best.getFirst(), given);
        return best.getFirst();
    }

    /** Negative if it can't take these arguments. */
    private static long fit(InlinedDef.Function function, List<Expr> given) {
        List<ColumnDef> parameters = function.parameters();
        if (given.size() > parameters.size()
                || (given.size() < parameters.size()
                        && parameters.get(given.size()).defaultValue() == null)) {
            return -1;
        }
        return fit(patternsOf(function), given);
    }

    private static long fit(List<TypePattern> parameters, List<Expr> given) {
        long fit = 0;
        for (int i = 0; i < given.size(); i++) {
            SqlType from = given.get(i).type();
            boolean isUnknown = from.kind() == TypeKind.UNKNOWN;
            if (!(parameters.get(i) instanceof TypePattern.Exact(SqlType to))) {
                if (!isUnknown && !parameters.get(i).accepts(from)) {
                    return -1;
                }
            } else if (!Resolver.canCast(from, to, CastContext.IMPLICIT)) {
                return -1;
            } else if (isUnknown) {
                fit += (to.kind().category() == 'S' ? 2 : 0) + (PREFERRED_KINDS.contains(to.kind()) ? 1 : 0);
            } else {
                fit += from.isSameType(to) ? EXACT : PREFERRED_KINDS.contains(to.kind()) ? PREFERRED : 0;
            }
        }
        return fit;
    }

    private static List<TypePattern> patternsOf(InlinedDef.Function function) {
        return Lists.map(function.signature(), TypePattern.Exact::new);
    }

    /** A bare literal is taken for a string if it can be. Otherwise all the functions must agree on what kind of thing it is. */
    private static boolean leavesACategoryOpen(List<InlinedDef.Function> functions, List<Expr> given) {
        return IntStream.range(0, given.size())
                .filter(i -> given.get(i).type().kind() == TypeKind.UNKNOWN)
                .mapToObj(i -> Set.copyOf(Lists.<InlinedDef.Function, Character>map(
                        functions,
                        function -> function.signature().get(i).kind().category())))
                .anyMatch(categories -> categories.size() > 1 && !categories.contains('S'));
    }

    private List<Expr> arguments(InlinedDef.Function function, List<Expr> given) {
        List<Expr> arguments = new ArrayList<>();
        for (ColumnDef parameter : function.parameters()) {
            arguments.add(
                    arguments.size() < given.size()
                            ? context.resolver.cast(given.get(arguments.size()), parameter.type(), CastContext.IMPLICIT)
                            : parameter.defaultOrNull(context.environment.zone()));
        }
        if (!function.quoted() && arguments.stream().anyMatch(this::hasOwnCollation)) {
            throw SqlException.unsupported("an argument of " + function.writtenName()
                    + "() with a collation of its own, unless the function's body is quoted,");
        }
        return arguments;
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
        BoundText outerText = context.text;
        References outerReferences = context.references;
        function.query().references().forEach(References::checkKnown);
        UnaryOperator<ViewDef> replanned = References.replannedIn(context);
        List<Reference> meanings = new KnownEnums(context.catalog()).withPresentIds(function.query(), replanned);
        Set<Long> outerScans = Set.copyOf(context.scanned);
        List<Need> outerNeeds = List.copyOf(context.needs);
        context.scanned.clear();
        context.needs.clear();
        context.text = new BoundText(function.query().wording());
        context.references = new References(context, meanings, replanned, References.Purpose.INLINING);
        try {
            Supplier<Selection> binder = () -> context.inlining.within(
                    function,
                    context.catalog(),
                    query -> bindBody(
                            context,
                            query,
                            function.writtenName(),
                            function.parameters(),
                            arguments,
                            function.columns()));
            if (function.quoted() && !context.bindsAs(6)) {
                return binder.get();
            }
            // PostgreSQL parses a quoted body at each call.
            return function.quoted()
                    ? context.resolver.asWritten(context.environment.zone(), 0, KnownEnums.in(meanings), binder)
                    : context.resolver.asWritten(
                            function.query().timeZone(), function.query().writtenAt(), KnownEnums.in(meanings), binder);
        } finally {
            context.text = outerText;
            context.references = outerReferences;
            // Under whatever view it is called, it reads with the rights of the statement's own role.
            context.scanned.forEach(id -> context.callersNeeds.add(new Need(Privilege.SELECT, id)));
            context.callersNeeds.addAll(context.needs);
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
            Selection rows =
                    new QueryBinder(context).bind(body, Scope.root(Clause.FROM).seeing(names));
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
