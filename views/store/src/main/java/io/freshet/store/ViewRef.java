package io.freshet.store;

import io.freshet.catalog.ViewDef;
import io.freshet.runtime.config.ShardMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a store knows of a view's definition.
 *
 * @param id the view's incarnation
 * @param sources null before format 5
 */
public record ViewRef(long id, String name, @Nullable List<String> sources) {
    public static ViewRef of(ViewDef view) {
        return new ViewRef(view.id(), view.storedName(), view.sources());
    }

    public ShardMap.Key key() {
        return new ShardMap.Key(name, sources == null ? List.of() : sources);
    }
}
