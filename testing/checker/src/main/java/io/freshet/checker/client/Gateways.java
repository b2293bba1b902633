package io.freshet.checker.client;

import io.freshet.checker.cluster.Gateway;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The cluster's gateways, and which of them a fault has struck. Clients find out by themselves that one has failed. */
public final class Gateways {
    private final List<Gateway> all;
    private final Set<String> struck = ConcurrentHashMap.newKeySet();

    public Gateways(List<Gateway> all) {
        this.all = List.copyOf(all);
    }

    public List<Gateway> all() {
        return all;
    }

    /** From now on, the waits of this node's own clients are counted apart. */
    public void strike(String node) {
        struck.add(node);
    }

    public void clearStrikes() {
        struck.clear();
    }

    Gateway pick(int turn) {
        return all.get(turn % all.size());
    }

    boolean isStruck(Gateway gateway) {
        return struck.contains(gateway.name());
    }
}
