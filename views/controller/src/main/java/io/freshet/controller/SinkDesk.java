package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SinkDef;
import io.freshet.controller.protocol.SinkStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leases each running sink to one gateway. Only the tokens are logged: a new leader learns the leases from their holders.
 * A wrong guess costs time and nothing else, since it is the target that fences.
 */
final class SinkDesk {
    private static final Logger LOG = LoggerFactory.getLogger(SinkDesk.class);
    private static final long LEASE_MILLIS = 1500;

    private final Supplier<Catalog> catalog;
    private final Consumer<LongConsumer> tokens;
    private final Map<Long, SinkStatus> leases = new LinkedHashMap<>();
    private final Set<Long> awaitingTokens = new HashSet<>();
    private final Map<String, Long> heardAt = new TreeMap<>();
    /** The sinks that an earlier leader may have leased. */
    private final Set<Long> inherited;
    /** Counted in ticks, so that a pause of this node is nobody else's silence. */
    private long nowMillis;

    /** @param tokens calls back with a number that is higher than any before, unless this leadership ends first */
    SinkDesk(Supplier<Catalog> catalog, Consumer<LongConsumer> tokens) {
        this.catalog = catalog;
        this.tokens = tokens;
        this.inherited = catalog.get().sinks().stream().map(SinkDef::id).collect(Collectors.toSet());
    }

    void tick(Duration elapsed) {
        nowMillis += elapsed.toMillis();
        heardAt.values().removeIf(heard -> nowMillis - heard > LEASE_MILLIS);
        leases.keySet().removeIf(sink -> !isRunning(sink));
        for (SinkDef sink : catalog.get().sinks()) {
            if (needsHolder(sink.id()) && awaitingTokens.add(sink.id())) {
                tokens.accept(token -> grant(sink, token));
            }
        }
    }

    /** Returns the token of each sink that the gateway is to run. */
    Map<Long, Long> renew(String gateway, List<SinkStatus> held) {
        heardAt.put(gateway, nowMillis);
        for (SinkStatus status : held) {
            if (isRunning(status.sink())) {
                leases.merge(status.sink(), status, SinkDesk::later);
            }
        }
        Map<Long, Long> own = new TreeMap<>();
        heldBy(gateway).forEach(lease -> own.put(lease.sink(), lease.token()));
        return own;
    }

    List<SinkStatus> statuses() {
        return List.copyOf(leases.values());
    }

    private boolean isRunning(long sink) {
        return catalog.get().sink(sink).filter(found -> !found.isStopped()).isPresent();
    }

    private boolean needsHolder(long sink) {
        if (heardAt.isEmpty() || !isRunning(sink)) {
            return false;
        }
        SinkStatus lease = leases.get(sink);
        return lease == null
                ? nowMillis > LEASE_MILLIS || !inherited.contains(sink)
                : lease.isCutOff() || !heardAt.containsKey(lease.holder());
    }

    private void grant(SinkDef sink, long token) {
        awaitingTokens.remove(sink.id());
        if (!needsHolder(sink.id())) {
            return;
        }
        SinkStatus last = leases.get(sink.id());

        String holder = last != null && last.isCutOff() ? after(last.holder()) : leastBusy();
        LOG.info("Leasing sink {} to {} under token {}", sink.name(), holder, token);
        leases.merge(
                sink.id(),
                new SinkStatus(sink.id(), token, holder, null, last == null ? null : last.waitingFor(), false),
                SinkDesk::later);
    }

    /** A target that only some gateways can reach is offered to each in turn. */
    private String after(String gateway) {
        return heardAt.keySet().stream()
                .filter(name -> name.compareTo(gateway) > 0)
                .findFirst()
                .orElseGet(() -> heardAt.keySet().iterator().next());
    }

    private String leastBusy() {
        return Collections.min(
                heardAt.keySet(), Comparator.comparingLong(name -> heldBy(name).count()));
    }

    private Stream<SinkStatus> heldBy(String gateway) {
        return leases.values().stream().filter(lease -> lease.holder().equals(gateway));
    }

    /** Until a new holder knows where the target stands, the last word on that is kept. */
    private static SinkStatus later(SinkStatus known, SinkStatus told) {
        return told.token() < known.token()
                ? known
                : told.moment() != null
                        ? told
                        : new SinkStatus(
                                told.sink(),
                                told.token(),
                                told.holder(),
                                known.moment(),
                                told.waitingFor(),
                                told.isCutOff());
    }
}
