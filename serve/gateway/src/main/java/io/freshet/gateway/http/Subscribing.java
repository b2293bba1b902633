package io.freshet.gateway.http;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.query.Stored;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.subscribe.Viewpoint;
import io.freshet.gateway.system.Caller;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.gateway.system.SystemFunctions;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SessionCall;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds subscriptions for requests, which have no session. It remembers the plans that one loop has used last. */
final class Subscribing {
    private static final int MOST_PLANS = 256;

    /** A longer text is bound off the loop, and not kept. */
    private static final int LIGHT_CHARACTERS = 4096;

    private record Key(String select, long role, @Nullable String zone) {}

    private final SequencedMap<Key, Planned> plans = new LinkedHashMap<>(16, 0.75f, true);

    /** The subscription to a client's SELECT, if the user may have it. */
    CompletableFuture<Planned> ofSelect(Job job, String text, Catalog catalog, User user) {
        Key key = new Key(text, user.roleIn(catalog), settingsOf(user, catalog).zone());
        Planned known = plans.get(key);
        if (known != null && known.catalog().version() == catalog.version()) {
            return CompletableFuture.completedFuture(known.allowedFor(user));
        }
        boolean[] isKept = {false};
        Supplier<Planned> planning = () -> {
            Planned planned = plan(subscriptionTo(text), catalog, user);
            // A short text can hold big constants.
            job.memory().add(Allowance.spent());
            isKept[0] = text.length() <= LIGHT_CHARACTERS && Allowance.spent() == 0;
            return planned;
        };
        return (text.length() > LIGHT_CHARACTERS ? job.offload(planning) : job.evaluate(planning))
                .thenApply(planned -> {
                    if (isKept[0] && plans.put(key, planned) == null && plans.size() > MOST_PLANS) {
                        plans.pollFirstEntry();
                    }
                    return planned;
                });
    }

    private static Parsed subscriptionTo(String text) {
        List<Parsed> all = Sql.parse(text);
        if (all.size() != 1 || !(all.getFirst().statement() instanceof Statement.Select select)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "a live query must be one SELECT");
        }
        return new Parsed(
                new Statement.SubscribeQuery(select.query(), null),
                text,
                all.getFirst().parameters());
    }

    static Planned plan(Parsed subscribe, Catalog catalog, User user) {
        String zone = settingsOf(user, catalog).zone();
        Environment environment = new Environment(catalog, SystemCatalog.OBJECTS, () -> 0)
                .as(user.roleIn(catalog))
                .inZone(zone);
        Planned planned = Planned.of(catalog, zone, zone, Sql.bind(subscribe, environment, List.of()), Stored.ALL)
                .allowedFor(user);
        // Before any is made, since a call may sleep or lock.
        planned.prepared().sessionCalls().forEach(Viewpoint::requireSteady);
        return planned;
    }

    /** A request computes and reads values under the settings that its user's session would start with. */
    static Settings settingsOf(User user, Catalog catalog) {
        return user.settings(Map.of(Setting.ROLE.sqlName(), Setting.ROLE.initial()), () -> catalog);
    }

    /** The parameters, and then the results of the plan's calls. */
    static CompletableFuture<Bindings> answerCalls(
            Job job, Cluster cluster, User user, Planned planned, List<Datum> parameters) {
        long now = cluster.env().wallMicros();
        List<Datum> results = new ArrayList<>(parameters);
        Bindings bindings = new Bindings(results, now);
        Iterator<SessionCall> calls = planned.prepared().sessionCalls().iterator();
        if (!calls.hasNext()) {
            return CompletableFuture.completedFuture(bindings);
        }
        Caller caller = new Caller(
                cluster,
                user,
                settingsOf(user, planned.catalog()),
                () -> {
                    throw SqlException.unsupported("over HTTP, a view that asks about its transaction");
                },
                () -> now,
                null);
        return Futures.repeat(() -> calls.hasNext()
                        ? SystemFunctions.call(caller, job, calls.next(), bindings)
                                .thenApply(results::add)
                        : Futures.stop())
                .thenApply(_ -> bindings);
    }
}
