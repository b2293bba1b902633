package io.freshet.plan;

import io.freshet.core.ClusterVersion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Before version 6, a plain view or function is replaced at once, and the materialized views that use it follow when they are filled. */
final class LaggingUsers {
    private LaggingUsers() {}

    /** The plain views and functions that some materialized view still shows an earlier query of. */
    static Set<Long> awaitedIn(Catalog catalog) {
        Set<Long> present =
                catalog.inlined().stream().map(each -> each.query().edition()).collect(Collectors.toSet());
        Set<Long> ahead = new HashSet<>();
        for (ViewDef view : catalog.views()) {
            if (view.failure() != null
                    || present.containsAll(view.words().editions())
                    || !followsLater(view, catalog)) {
                continue;
            }

            Set<Long> seen = view.words().inlined().collect(Collectors.toCollection(HashSet::new));
            for (Deque<Long> left = new ArrayDeque<>(seen); !left.isEmpty(); ) {
                catalog.inlined(left.remove()).ifPresent(used -> {
                    if (view.words().editions().contains(used.query().edition())) {
                        used.query().wording().inlined().filter(seen::add).forEach(left::add);
                    } else {
                        ahead.add(used.id());
                    }
                });
            }
        }
        return ahead;
    }

    /** A fill may outlast the raise. A switch that commits with its transaction holds up the view's own readers instead. */
    private static boolean followsLater(ViewDef view, Catalog catalog) {
        Replacements replacements = catalog.replacements();
        return ClusterVersion.spoken() < 6
                || (replacements.draftOf(view).isPresent() && !replacements.isLeftBehind(view));
    }
}
