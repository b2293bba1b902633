package io.freshet.mirror.forward;

import io.freshet.core.Check;
import io.freshet.mirror.follow.Owners;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The asking side: keeps each open call with a gateway that is fit to serve it. It belongs to one loop, except where noted. */
final class Forwarder {
    private static final Duration TICK = Duration.ofMillis(50);
    /** After a change of members, new owners have this long to fetch their views before subscriptions move to them. */
    private static final Duration SETTLING = Duration.ofSeconds(10);

    private final Env env;
    private final OwnMirror own;
    private final Map<String, OwnerLink> links = new TreeMap<>();
    private final Map<Owners.Ranking, Route> byRanking = new HashMap<>();
    private final Set<Route> routes = new LinkedHashSet<>();
    private final Map<Call, Route> open = new LinkedHashMap<>();
    private volatile Owners owners;

    private @Nullable Timer ticker;
    private @Nullable Timer settling;

    Forwarder(Env env, OwnMirror own) {
        this.own = own;
        this.env = env;
        this.owners = new Owners(env.config());
    }

    void start() {
        env.onMembership(this::followMembership);
        followMembership();
    }

    Env env() {
        return env;
    }

    /** Any thread may ask. */
    Owners owners() {
        return owners;
    }

    /** The newest that a call may have been bound with. */
    long catalogVersion() {
        return own.offeredVersion();
    }

    void open(Call call) {
        Route route = routeOf(call);
        open.put(call, route);
        route.open(call);
    }

    void close(Call call) {
        Route route = open.remove(call);
        if (route != null) {
            route.close(call);
        }
    }

    void askAgain(OwnerLink link) {
        routes.forEach(route -> route.askAgain(link));
    }

    void reviewRoutes() {
        routes.forEach(Route::review);
    }

    private Route routeOf(Call call) {
        return byRanking.computeIfAbsent(owners.of(call.view()), this::newRoute);
    }

    private Route newRoute(Owners.Ranking ranking) {
        String self = env.self().name();
        List<String> order = new ArrayList<>(ranking.gateways());
        order.add(self);
        // Each gateway keeps to owners of its own parity, so it hears from half as many.
        List<String> ring = owners.gateways();
        if ((ring.indexOf(self) + ring.indexOf(order.getFirst())) % 2 != 0) {
            Collections.swap(order, 0, 1);
        }
        Route route = new Route(
                ranking.shard(),
                order.stream()
                        .limit(Math.max(order.indexOf(self) + 1, Owners.COUNT))
                        .map(this::linkTo)
                        .toList());
        routes.add(route);
        return route;
    }

    private OwnerLink linkTo(String gateway) {
        if (ticker == null) {
            ticker = env.every(TICK, () -> {
                links.values().forEach(OwnerLink::tick);
                reviewRoutes();
            });
        }
        return links.computeIfAbsent(gateway, _ -> new OwnerLink(env, gateway, this));
    }

    private void followMembership() {
        owners = new Owners(env.config());
        byRanking.clear();
        for (String gateway : List.copyOf(links.keySet())) {
            if (env.config().find(gateway).isEmpty()) {
                Check.notNull(links.remove(gateway), "a link").close();
            }
        }
        if (!owners.areAll()) {
            owners.gateways().forEach(this::linkTo);
        }
        if (settling != null) {
            settling.cancel();
        }
        settling = env.schedule(SETTLING, this::settle);
    }

    private void settle() {
        open.replaceAll((call, old) -> {
            Route route = routeOf(call);
            route.take(call, old);
            return route;
        });
        routes.retainAll(Set.copyOf(byRanking.values()));
    }
}
