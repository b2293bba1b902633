package io.freshet.controller.healing;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * An agent's word that it would start more nodes on its machine.
 *
 * @param roles the kinds of node that the machine may run; none means any
 * @param firstPort the least port that a new node may have
 * @param freeBytes the room on its disk
 * @param folderBytes the size of the folder of each node that it runs
 */
public record Offer(
        String host,
        String machine,
        String zone,
        List<Role> roles,
        int firstPort,
        long freeBytes,
        Map<String, Long> folderBytes) {
    static final Protocol<Offer, Noted> PROTOCOL = Protocol.of("controller/offer", 1, Offer.class, Noted.class);

    record Noted() {}

    /** Whether nodes of this role have data that the cluster places elsewhere when they are lost. */
    public static boolean isWantedFor(Role role) {
        return role.isVoter() || role == Role.REPLICA;
    }

    /** How often offers are made and nodes are asked how they are. */
    static Duration period(ClusterConfig config) {
        return Duration.ofMillis(
                Math.clamp(config.get(ClusterSetting.REPLACE_AFTER).toMillis() / 10, 500, 10_000));
    }

    boolean takes(Role role) {
        return roles.isEmpty() || roles.contains(role);
    }
}
