package io.freshet.controller.placement;

import io.freshet.plan.Catalog;
import io.freshet.runtime.config.ClusterConfig;
import java.util.List;
import java.util.Map;

/**
 * The cluster as it stands.
 *
 * @param nextGroup the least id for a new group; ids order groups by age
 * @param workers those that are live
 * @param rangeLimitBytes the most state that a range may hold on the smallest of them
 * @param config says where each worker is, and which are draining
 * @param tableRows the rows of each table, by its id
 */
public record Situation(
        Catalog catalog,
        List<Group> groups,
        long nextGroup,
        List<WorkerId> workers,
        long rangeLimitBytes,
        ClusterConfig config,
        Map<Long, Long> tableRows) {}
