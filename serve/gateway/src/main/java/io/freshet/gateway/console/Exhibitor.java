package io.freshet.gateway.console;

import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import org.jspecify.annotations.Nullable;

/** A gateway's end of a demo's link. Where faults are not allowed, it takes no link, and so has no exhibit. */
public final class Exhibitor {
    private record Shown(Exhibit exhibit, Link<Exhibit.Start> demo) {}

    private final Env env;
    private volatile @Nullable Shown shown;

    public Exhibitor(Env env) {
        this.env = env;
        if (env.config().allowFaults()) {
            env.execute(() -> env.network().serve(Exhibit.PROTOCOL, this::accept));
        }
    }

    public @Nullable Exhibit exhibit() {
        Shown now = shown;
        return now == null ? null : now.exhibit;
    }

    /** Passes the order on to the demo. It gives false if no demo offers such a drill. */
    public boolean start(String drill) {
        Shown now = shown;
        if (now == null
                || now.exhibit.drills().stream()
                        .noneMatch(offered -> offered.name().equals(drill))) {
            return false;
        }
        env.execute(() -> now.demo.send(new Exhibit.Start(drill)));
        return true;
    }

    private Link.Listener<Exhibit> accept(Link<Exhibit.Start> demo) {
        return new Link.Listener<>() {
            @Override
            public void onMessage(Exhibit exhibit) {
                shown = new Shown(exhibit, demo);
            }

            @Override
            public void onClosed() {
                Shown now = shown;
                if (now != null && now.demo.equals(demo)) {
                    shown = null;
                }
            }
        };
    }
}
