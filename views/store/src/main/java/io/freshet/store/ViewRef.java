package io.freshet.store;

import io.freshet.plan.ViewDef;

/**
 * All that a store knows of a view's definition.
 *
 * @param id the view's incarnation
 */
public record ViewRef(long id, String name) {
    public static ViewRef of(ViewDef view) {
        return new ViewRef(view.id(), view.storedName());
    }
}
