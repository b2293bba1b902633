package io.freshet.gateway.subscribe;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.Catalog;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.core.Hashing;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Expr;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.HostedCalls;
import io.freshet.expr.value.EarlierZones;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.system.ClaimFunctions;
import io.freshet.gateway.system.SystemFunctions;
import io.freshet.plan.Plan;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.SessionCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a subscription's rows depend on besides its text and its view: the role, settings, the catalog, zone rules, and what its
 * names were found to mean. A frontier says nothing of those, so the client's frontiers get an entry with their digest, and only an equal
 * viewpoint resumes them. What can change under a running subscription ends it.
 */
public final class Viewpoint {
    /** That of a subscription which is the same for everybody. */
    static final Viewpoint NONE = new Viewpoint(Frontier.EMPTY, _ -> 0, 0);

    /** A digest is short enough for a client that reads positions as doubles. */
    private static final int UNUSED_BITS = 11;

    /** The functions of a session that only that session changes. The others, such as clocks, change by themselves. */
    private static final Set<String> STEADY = Set.of(
            SystemFunctions.CURRENT_SETTING,
            "current_user",
            "current_role",
            "user",
            "session_user",
            "current_database",
            "current_catalog",
            "current_schema",
            "current_schemas",
            "version",
            "pg_backend_pid",
            "pg_is_in_recovery",
            "pg_client_encoding",
            "getdatabaseencoding",
            ClaimFunctions.CLAIM,
            ClaimFunctions.CLAIM_VALUES,
            ClaimFunctions.CLAIMS);

    private static final Codec<Plan> PLANS = Codec.of(Plan.class);
    private static final Codec<Expr> EXPRESSIONS = Codec.of(Expr.class);

    private final Frontier entry;
    private final ToLongFunction<Catalog> surroundings;
    private final long expected;

    private Viewpoint(Frontier entry, ToLongFunction<Catalog> surroundings, long expected) {
        this.entry = entry;
        this.surroundings = surroundings;
        this.expected = expected;
    }

    /**
     * @param asker the role and search path for which the catalog's functions answer
     * @param isLive whether it is served as a live query. Either way, a query's rows are told from others by all of it and its parameters.
     * @throws SqlException 0A000 if the rows would change with no change of the view or the catalog
     */
    static Viewpoint of(Planned planned, Bound.Subscribe statement, Bindings bindings, String asker, boolean isLive) {
        List<Expr> parts = new ArrayList<>();
        statement.computed().forEach(expression -> collect(expression, parts));
        RowBuilder facts = new RowBuilder();
        statement.meanings().forEach(facts::addWord);
        Bound.Select query = statement.query();
        if (query != null && isLive) {
            facts.addBytes(PLANS.encode(query.plan()))
                    .addText(query.order() + " " + query.columns().size());
            Stream.of(query.offset(), query.limit())
                    .forEach(count -> Evaluator.compile(count).value(bindings).addTo(facts));
        } else if (query != null) {
            planned.prepared()
                    .lookups()
                    .premises()
                    .forEach(premise -> premise.found().ifPresent(facts::addWord));
            // Its plan would name the view's definition, but it runs on through a replacement.
            statement.computed().forEach(expression -> facts.addBytes(EXPRESSIONS.encode(expression)));
        }
        if (statement.readsZone()) {
            facts.addText(planned.zone() + " " + planned.literalZone());
        }
        List<String> inquiries = new ArrayList<>();
        int firstCall = planned.prepared().parameterTypes().size();
        for (Expr part : parts) {
            if (part instanceof Expr.Call call && call.name().equals(HostedCalls.NAME)) {
                inquiries.add(HostedCalls.functionOf(call));
            } else if (part instanceof Expr.Param param && param.index() >= firstCall) {
                SessionCall call = planned.prepared().sessionCalls().get(param.index() - firstCall);
                requireSteady(call);
                if (STEADY.contains(call.name())) {
                    bindings.parameters().get(param.index()).addTo(facts);
                } else if (!call.name().equals(SessionCall.CATALOG)) {
                    bindings.parameters().get(param.index()).addTo(facts);
                    inquiries.add(call.name());
                }
            } else if (part instanceof Expr.Param param && query != null) {
                bindings.parameters().get(param.index()).addTo(facts);
            }
        }
        if (!inquiries.isEmpty()) {
            facts.addText(asker);
        }
        ToLongFunction<Catalog> surroundings = surroundings(
                inquiries,
                statement.readsZone()
                        || parts.stream()
                                .anyMatch(part -> !(part instanceof Expr.Column)
                                        && part.children().stream()
                                                .anyMatch(operand ->
                                                        operand.type().holdsInstants())));
        long expected = surroundings.applyAsLong(planned.catalog());
        if (expected != 0) {
            facts.addWord(expected);
        }
        return new Viewpoint(entryOf(facts), surroundings, expected);
    }

    /** That of several subscriptions that advance together. */
    static Viewpoint together(List<Viewpoint> parts) {
        RowBuilder facts = new RowBuilder();
        parts.forEach(part -> facts.addText(part.entry.toString()));
        List<ToLongFunction<Catalog>> all =
                parts.stream().map(part -> part.surroundings).toList();
        return new Viewpoint(
                entryOf(facts),
                catalog -> all.stream()
                        .mapToLong(each -> each.applyAsLong(catalog))
                        .sum(),
                parts.stream().mapToLong(part -> part.expected).sum());
    }

    private static Frontier entryOf(RowBuilder facts) {
        return facts.length() == 0
                ? Frontier.EMPTY
                : Frontier.of(Frontier.VIEWPOINT, Hashing.hash(facts.toBytes()) >>> UNUSED_BITS);
    }

    /** Refuses a call whose result could change with no change of the view or the catalog. */
    public static void requireSteady(SessionCall call) {
        if (!STEADY.contains(call.name()) && !call.readsCatalog()) {
            throw SqlException.unsupported((call.name().equals(SessionCall.ON_DEMAND)
                            ? "a function of the session with an effect, or with a column as its argument,"
                            : call.name() + "()")
                    + " in a subscription, or in a view that is read over HTTP");
        }
    }

    private static void collect(Expr expression, List<Expr> parts) {
        parts.add(expression);
        expression.children().forEach(child -> collect(child, parts));
    }

    /** A digest of what these functions of the catalog can see, and of the zone rules. It is 0 while there is nothing to tell. */
    private static ToLongFunction<Catalog> surroundings(List<String> inquiries, boolean usesZoneRules) {
        ToLongFunction<Catalog> seen = inquiries.isEmpty()
                ? _ -> 0
                : inquiries.stream().allMatch(function -> function.startsWith("pg_has_role("))
                        ? Viewpoint::memberships
                        : Catalog::version;
        return usesZoneRules
                ? catalog -> seen.applyAsLong(catalog)
                        ^ ((long) EarlierZones.lastChangeBefore(ClusterVersion.spoken()) << Integer.SIZE)
                : seen;
    }

    private static long memberships(Catalog catalog) {
        return catalog.roles().all().stream()
                .mapToLong(role -> Hashing.hash(
                        (role.id() + " " + role.superuser() + " " + role.groups() + " " + role.name()).getBytes(UTF_8)))
                .sum();
    }

    /** The entry that its frontiers have, if any. */
    public Frontier entry() {
        return entry;
    }

    /** The frontier as the client gets it. */
    public Frontier shown(Frontier frontier) {
        return entry.sources().isEmpty() ? frontier : frontier.join(entry);
    }

    /**
     * A client's frontier without its entry.
     *
     * @throws SqlException 72000 if the client got it from another viewpoint
     */
    @Nullable
    Frontier resumed(@Nullable Frontier after) {
        if (after != null && !after.restrict(List.of(Frontier.VIEWPOINT)).equals(entry)) {

            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "cannot resume after \"" + after
                            + "\": it is not from a subscription with the same query, role, settings, functions and search path");
        }
        return after == null ? null : after.without(Frontier.VIEWPOINT);
    }

    /** Fails once the subscription's filter would give other answers than it did. */
    void check(Catalog catalog) {
        if (surroundings.applyAsLong(catalog) != expected) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "the roles, definitions or zone rules that this subscription's filter reads have changed: subscribe afresh");
        }
    }
}
