package io.freshet.sql.bind;

import io.freshet.catalog.InlinedDef;
import io.freshet.sql.bound.Effect;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** What the calls of one text do and depend on. They are noted as they are bound, so none is lost when the plan is simplified. */
final class Effects {
    private final Set<Effect> kinds = EnumSet.noneOf(Effect.class);

    /** The functions that read their tables anew at each call. */
    private final Set<InlinedDef.Function> volatileCalls = new LinkedHashSet<>();

    /** Whether {@link #beforeAnyWrite} is under way. */
    boolean isEarly;

    void add(Effect effect) {
        kinds.add(effect);
    }

    void addVolatile(InlinedDef.Function function) {
        volatileCalls.add(function);
    }

    /** Takes over those of a plain view. */
    void include(Effects inner) {
        kinds.addAll(inner.kinds);
        volatileCalls.addAll(inner.volatileCalls);
    }

    Set<Effect> kinds() {
        return Collections.unmodifiableSet(kinds);
    }

    List<InlinedDef.Function> volatileCalls() {
        return List.copyOf(volatileCalls);
    }

    /** Binds a part that is computed whole before its statement writes a row, so that volatility makes no difference to it. */
    <T> T beforeAnyWrite(Supplier<T> binder) {
        List<InlinedDef.Function> earlier = volatileCalls();
        isEarly = true;
        T bound = binder.get();
        isEarly = false;
        volatileCalls.retainAll(earlier);
        return bound;
    }
}
