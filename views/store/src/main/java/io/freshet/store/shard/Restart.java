package io.freshet.store.shard;

import io.freshet.consensus.Bookmark;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.store.protocol.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last time that most of a shard's voters restarted together. Their disks may be old copies that lack only the last few
 * steps, which nobody outside the shard has noted. But no view can have been further than the controller's latest moment.
 *
 * @param doubt null once the controller has answered it
 * @param floor the first version that can't have been published before the restart
 * @param latest for each set of sources, the furthest frontier of any version below the floor
 */
record Restart(Command.@Nullable Doubt doubt, long floor, List<Frontier> latest) {
    static final Restart NONE = new Restart(null, 0, List.of());

    /** An earlier doubt that is still open may concern an older catalog. */
    Restart doubted(Command.Doubt next) {
        long catalogVersion = Math.min(next.catalogVersion(), doubt == null ? Long.MAX_VALUE : doubt.catalogVersion());
        return new Restart(new Command.Doubt(next.at(), catalogVersion), floor, latest);
    }

    boolean isDoubtedAt(Bookmark place) {
        return doubt != null && doubt.at().equals(place);
    }

    /** Whether a view at this moment is as new as anything that readers were shown before the restart. */
    boolean mayShow(Moment moment) {
        return moment.seq() >= floor || latest.contains(moment.frontier());
    }
}
