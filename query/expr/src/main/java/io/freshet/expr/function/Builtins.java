package io.freshet.expr.function;

import io.freshet.core.ClusterVersion;
import io.freshet.expr.Expr;
import io.freshet.expr.value.Spellings;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The catalog of functions and operators. An operator is a function named by its symbol. */
public final class Builtins {
    /** The call that {@code ARRAY[...]} becomes. */
    public static final String ARRAY = "$array";
    /** The call that {@code container[index]} becomes. */
    public static final String SUBSCRIPT = "$subscript";
    /** The call that {@code x op ANY (array)} becomes, with the operator's symbol, x and the array. */
    public static final String ANY = "$any";
    /** As {@link #ANY}, for {@code ALL}. */
    public static final String ALL = "$all";

    /** The call that {@code array[first:last]} becomes. */
    public static final String SLICE = "$slice";

    /**
     * A timestamp plus a multiple (1 or -1) of the span that an interval stands for in comparisons. It never fails, and its
     * last argument is the result for opposite infinities.
     */
    public static final String DEADLINE = "$deadline";

    /** A date as a timestamp, for a comparison. One that is out of range lies between the timestamps and infinity. */
    public static final String COMPARED_TIMESTAMP = "$compared_timestamp";

    /** Likewise a timestamp as one with a time zone. */
    public static final String COMPARED_INSTANT = "$compared_instant";

    /** The days between two dates. It differs from the earlier one only in that no view may overlook an infinite date. */
    public static final String DATE_DIFFERENCE = "-@8";

    /** Whether a text can be read as the type of the NULL that comes with it. */
    public static final String READABLE = "$readable";

    /** A text as a cast to the type of the NULL that comes with it needs it. */
    public static final String RESPELLED = "$respelled@" + Spellings.SINCE;

    /** The levels of the {@link io.freshet.expr.geometry.Grid} cells within a distance of a shape. */
    public static final String GRID_LEVELS = "$grid_levels@7";

    /** The numbers of the same cells. */
    public static final String GRID_CELLS = "$grid_cells@7";

    /** The number of a point's cell in a level, or NULL. */
    public static final String GRID_CELL = "$grid_cell@7";

    /** The sum of two floats, which overflows to an infinity. */
    public static final String UNCHECKED_SUM = "$unchecked_sum";

    private static final Map<String, Map<Signature, Body>> OVERLOADS = load();

    /** Joins a name to the cluster version that brought the overloads which are declared under it, as in {@code reverse@6}. */
    private static final String SINCE = "@";

    /** For each name that has such, those versions, latest first. */
    private static final Map<String, List<Integer>> REVISIONS = OVERLOADS.keySet().stream()
            .filter(name -> name.contains(SINCE) && Character.isDigit(name.charAt(name.length() - 1)))
            .sorted(Comparator.comparingInt(Builtins::sinceOf).reversed())
            .collect(Collectors.groupingBy(
                    name -> name.substring(0, name.lastIndexOf(SINCE)),
                    Collectors.mapping(Builtins::sinceOf, Collectors.toList())));

    private Builtins() {}

    private static Map<String, Map<Signature, Body>> load() {
        Library library = new Library();
        GenericFunctions.define(library);
        Identifiers.define(library);
        IntegerFunctions.define(library);
        NumericFunctions.define(library);
        FloatFunctions.define(library);
        StringFunctions.define(library);
        LikeFunctions.define(library);
        TimeOperators.define(library);
        TimeFunctions.define(library);
        ComparedTimes.define(library);
        Extraction.define(library);
        Truncation.define(library);
        NumericMath.define(library);
        BinaryFunctions.define(library);
        ArrayFunctions.define(library);
        JsonAccess.define(library);
        JsonFunctions.define(library);
        RegexFunctions.define(library);
        UnicodeFunctions.define(library);
        FormatFunctions.define(library);
        SetFunctions.define(library);
        CatalogSets.define(library);
        HostedCalls.define(library);
        AggregateParts.define(library);
        FixedSpans.define(library);
        FollowedTypeFunctions.define(library);
        MoneyFunctions.define(library);
        NetworkFunctions.define(library);
        RangeFunctions.define(library);
        DegreeFunctions.define(library);
        ShapeFunctions.define(library);
        JsonPathFunctions.define(library);
        return library.overloads;
    }

    /** Every name, in order. */
    public static List<String> names() {
        return OVERLOADS.keySet().stream().sorted().toList();
    }

    /** The overloads of a name, at the cluster's version; none if there is no such function. */
    public static List<Signature> signatures(String name) {
        if (!name.startsWith("$") && !unrevised(name).equals(name)) {
            // A query that named a revision could have it before the cluster does.
            return List.of();
        }
        return REVISIONS.containsKey(name)
                ? Stream.concat(Stream.of(name), spokenRevisions(name))
                        .flatMap(each -> declared(each).stream())
                        .distinct()
                        .toList()
                : declared(name);
    }

    /** What a plan calls the overload that takes these arguments, at the cluster's version. Earlier plans keep their own. */
    public static String nameInPlans(String name, List<Expr> arguments) {
        return spokenRevisions(name)
                .filter(revised -> declared(revised).stream().anyMatch(signature -> signature.accepts(arguments)))
                .findFirst()
                .orElse(name);
    }

    /** A plan's name for a function, without the version that has revised it. */
    public static String unrevised(String name) {
        int since = name.lastIndexOf(SINCE);
        return since > 0 && REVISIONS.containsKey(name.substring(0, since)) ? name.substring(0, since) : name;
    }

    /** The overloads under just this name, which may hold a version. */
    public static List<Signature> declared(String name) {
        return List.copyOf(OVERLOADS.getOrDefault(name, Map.of()).keySet());
    }

    private static Stream<String> spokenRevisions(String name) {
        return REVISIONS.getOrDefault(name, List.of()).stream()
                .filter(since -> since <= ClusterVersion.spoken())
                .map(since -> name + SINCE + since);
    }

    private static int sinceOf(String revised) {
        return Integer.parseInt(revised.substring(revised.lastIndexOf(SINCE) + 1));
    }

    /** The call of a cheaper function that its constant arguments allow, or else the call itself. */
    public static Expr.Call specialise(Expr.Call call) {
        return FixedSpans.specialise(call);
    }

    /** Whether a NULL argument makes the result NULL. ANY and ALL have no body, and are false or true of an empty array. */
    public static boolean isStrict(Expr.Call call) {
        return OVERLOADS.containsKey(call.name()) && body(call).strict();
    }

    /** The body of a resolved call. Exact overloads are declared before polymorphic ones, so the first match is it. */
    public static Body body(Expr.Call call) {
        for (Map.Entry<Signature, Body> overload :
                OVERLOADS.getOrDefault(call.name(), Map.of()).entrySet()) {
            if (overload.getKey().accepts(call.arguments())) {
                return overload.getValue();
            }
        }
        throw new IllegalStateException("no overload of " + call.name() + " matches");
    }
}
