package io.freshet.cli.machines;

import io.freshet.runtime.config.NodeSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Divides the nodes that join a machine which is at work into those that start together. */
final class StartWaves {
    /** A JVM that starts takes two or three cores for some seconds, from the nodes that are at work. */
    static final int STARTS_ON_A_MACHINE = 3;

    private StartWaves() {}

    /** A group's nodes are of no use without each other, so they stay together, however many they are. */
    static List<List<String>> of(List<NodeSpec> nodes) {
        Map<String, List<String>> groups = new LinkedHashMap<>();
        nodes.forEach(node ->
                groups.computeIfAbsent(node.group(), _ -> new ArrayList<>()).add(node.name()));
        List<List<String>> waves = new ArrayList<>();
        for (List<String> group : groups.values()) {
            if (waves.isEmpty() || waves.getLast().size() + group.size() > STARTS_ON_A_MACHINE) {
                waves.add(group);
            } else {
                waves.getLast().addAll(group);
            }
        }
        return waves;
    }
}
