package io.freshet.mirror.forward;

import io.freshet.core.Moment;
import io.freshet.mirror.Update;
import io.freshet.store.ViewRef;
import org.jspecify.annotations.Nullable;

/** Something that is asked of a view's owner, and asked again of another if that one fails. */
interface Call {
    ViewRef view();

    /** What to ask now. */
    Forwarding.Wish wish();

    /** The version of the catalog that this presumes, if it may be later than this gateway's. */
    default long catalogVersion() {
        return 0;
    }

    /** See {@link Forwarding.Delivery}. */
    default void onDelivery(Moment moment, @Nullable Update update, long ownersCatalogVersion) {}

    /** A tracked call is level with this from now on, or if it is null, with none. */
    default void onProgress(@Nullable Progress progress) {}

    default void onEnd(Forwarding.Ending ending) {}
}
