package io.freshet.gateway.settings;

import io.freshet.core.Frontier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a session has set as {@code freshet.min_frontier}, and what has been found out about that since. */
public final class MinFrontier {
    private LeastFrontier least = LeastFrontier.parse("");
    private Map<String, String> unfoundPlaces = Map.of();
    private List<String> uncheckedSources = List.of();
    private Frontier known = Frontier.EMPTY;

    MinFrontier() {}

    /** By source, the sets of GTIDs in the setting that {@link #known} does not have yet. */
    public Map<String, String> unfoundPlaces() {
        return unfoundPlaces;
    }

    /** The sources of {@link #known} whose histories have not been checked since it was set. */
    public List<String> uncheckedSources() {
        return uncheckedSources;
    }

    public Frontier known() {
        return known;
    }

    public void noteFound(String source, long position) {
        Map<String, String> others = new HashMap<>(unfoundPlaces);
        others.remove(source);
        unfoundPlaces = others;
        known = known.join(Frontier.of(source, position));
    }

    public void noteChecked(String source) {
        uncheckedSources =
                uncheckedSources.stream().filter(other -> !other.equals(source)).toList();
    }

    String joinedWith(Frontier reached) {
        return least.join(reached).toString();
    }

    void use(LeastFrontier asked) {
        if (!asked.equals(least)) {
            Frontier positions = asked.positions().withoutLabels();
            uncheckedSources = positions.sources().stream()
                    .filter(source -> uncheckedSources.contains(source)
                            || !known.has(source)
                            || known.position(source) != positions.position(source))
                    .toList();
            least = asked;
            unfoundPlaces = asked.places();
            known = positions;
        }
    }
}
