package io.freshet.mirror.forward;

import io.freshet.core.Moment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How far an owner has served the tracked calls of one view, on one link. A step that leaves a call's rows alone costs that call nothing:
 * all that are level share this one moment.
 */
final class Progress {
    /** Those that the owner has begun, but that may lack something up to the moment. */
    private final Map<Long, Call> behind = new LinkedHashMap<>();

    private final Map<Long, Call> level = new HashMap<>();
    private volatile @Nullable Moment moment;

    /** Any thread may ask. */
    @Nullable
    Moment moment() {
        return moment;
    }

    /** The call has had its first update, so whatever the owner says from now on takes it into account. */
    void add(long id, Call call) {
        behind.put(id, call);
    }

    /** Returns whether none is left. */
    boolean remove(long id) {
        behind.remove(id);
        Call call = level.remove(id);
        if (call != null) {
            call.onProgress(null);
        }
        return behind.isEmpty() && level.isEmpty();
    }

    void advance(Forwarding.Reached reached) {
        for (long id : reached.except()) {
            Call call = level.remove(id);
            if (call != null) {
                call.onProgress(null);
                behind.put(id, call);
            }
        }
        moment = reached.moment();
        if (behind.isEmpty()) {
            return;
        }
        Set<Long> excepted = new HashSet<>(reached.except());
        for (long id : List.copyOf(behind.keySet())) {
            Call call = excepted.contains(id) ? null : behind.remove(id);
            if (call != null) {
                level.put(id, call);
                call.onProgress(this);
            }
        }
    }
}
