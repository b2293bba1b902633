package io.freshet.runtime.admin;

import io.freshet.core.Versions;
import io.freshet.runtime.Env;

/** What a process runs. */
public record Build(String name, Versions versions) {
    public static Build of(Env env) {
        return new Build(env.build(), env.current().version().own());
    }

    @Override
    public String toString() {
        return name + ", which speaks " + versions;
    }
}
