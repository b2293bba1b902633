package io.freshet.runtime.health;

import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/** Finds a node sick once a symptom has lasted, beside most of its peers. So what slows everybody makes nobody sick. */
public final class Diagnosis {
    private final Map<Symptom, Long> sinceNanos = new EnumMap<>(Symptom.class);

    /** Takes the latest figures, and gives the gravest symptom that has lasted long enough. */
    public Optional<Symptom> review(Health own, Collection<Health> peers, long nowNanos) {
        for (Symptom symptom : Symptom.values()) {
            long better =
                    peers.stream().filter(peer -> symptom.shows(own, peer)).count();
            if (2 * better > peers.size()) {
                sinceNanos.putIfAbsent(symptom, nowNanos);
            } else {
                sinceNanos.remove(symptom);
            }
        }
        return sinceNanos.entrySet().stream()
                .filter(since ->
                        nowNanos - since.getValue() >= since.getKey().patience().toNanos())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    public void clear() {
        sinceNanos.clear();
    }
}
