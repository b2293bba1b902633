package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.Wording;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Signature;
import io.freshet.expr.function.TypePattern;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.ast.Name;
import io.freshet.sql.rel.Lists;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds which of the functions that CREATE FUNCTION has made a call means, if any. */
final class FunctionChoice {
    /** What an argument adds to a function's fit. Each outweighs all the lesser ones together. */
    private static final long EXACT = 1_000_000;

    private static final long PREFERRED = 1_000;
    private static final Set<TypeKind> PREFERRED_KINDS =
            EnumSet.of(TypeKind.TEXT, TypeKind.FLOAT8, TypeKind.TIMESTAMPTZ, TypeKind.OID);

    private static final Pattern KEYWORDS = Pattern.compile("coalesce|nullif|greatest|least|grouping|extract|position");

    private final Context context;

    FunctionChoice(Context context) {
        this.context = context;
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

    /** Whether the call is of such a function, whatever its arguments are. */
    boolean isCertain(Name name) {
        return (name.schema() != null || isKnown(name)) && !candidates(name).isEmpty();
    }

    /** Whether the call may be of such a function. SQL's own forms, such as COALESCE and AT TIME ZONE, never are. */
    boolean mayCompete(Name name) {
        return name.start() >= 0 && !isKeyword(name) && !candidates(name).isEmpty();
    }

    /** A name in quotes is none. */
    private static boolean isKeyword(Name name) {
        return KEYWORDS.matcher(name.name()).matches()
                && name.end() - name.start() == name.name().length();
    }

    /** Whether one suits the arguments better than any of PostgreSQL's own. Between the same parameters, the search path decides. */
    boolean fitsBest(Name name, List<Expr> given) {
        InlinedDef.Function best = candidates(name).stream()
                .max(Comparator.comparingLong(function -> fit(function, given)))
                .orElseThrow();
        long own = fit(best, given);
        List<String> path = context.environment.searchPath();
        boolean comesFirst = path.indexOf(best.name().schema()) < path.indexOf(Relations.SYSTEM_SCHEMA);
        boolean isTied = false;
        for (Signature builtIn : Resolver.overloadsOf(name.name())) {
            List<TypePattern> parameters = !builtIn.takes(given.size())
                    ? null
                    : IntStream.range(0, given.size())
                            .mapToObj(builtIn::parameter)
                            .toList();
            long other = parameters == null ? -1 : fit(parameters, given);
            boolean isSame =
                    own >= 0 && patternsOf(best).subList(0, given.size()).equals(parameters);
            if (other > own || (isSame && !comesFirst)) {
                return false;
            }
            isTied |= other == own && !isSame;
        }
        if (own >= 0 && isTied) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_FUNCTION, "function " + name + " is not unique for these arguments");
        }
        return own >= 0;
    }

    /** As in PostgreSQL: the most arguments of exactly their types, and then the most that become a preferred type. */
    InlinedDef.Function choose(Name name, List<Expr> given) {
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
        List<InlinedDef.Function> left = byFit.tailMap(byFit.lastKey() / PREFERRED * PREFERRED).values().stream()
                .flatMap(List::stream)
                .toList();
        boolean isOpen = leavesACategoryOpen(left, given);
        if (isOpen || best.size() > 1) {
            best = takingOneType(isOpen ? left : best, given);
        }
        if (best.size() != 1) {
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

    /** The last resort: if all the arguments that have a type have the same, the bare literals are taken to have it too. */
    private static List<InlinedDef.Function> takingOneType(List<InlinedDef.Function> functions, List<Expr> given) {
        List<Expr> typed = given.stream()
                .filter(argument -> argument.type().kind() != TypeKind.UNKNOWN)
                .toList();
        if (typed.isEmpty()
                || !typed.stream()
                        .allMatch(argument ->
                                argument.type().isSameType(typed.getFirst().type()))) {
            return functions;
        }
        return functions.stream()
                .filter(function -> fit(function, Collections.nCopies(given.size(), typed.getFirst())) >= 0)
                .toList();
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
}
