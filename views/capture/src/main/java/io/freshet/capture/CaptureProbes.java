package io.freshet.capture;

import io.freshet.capture.log.CaptureClient;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Connectors;
import io.freshet.controller.ControllerNode;
import io.freshet.runtime.Env;
import io.freshet.source.SourceProbe;

/** Gives the controller each followed source's probe, joined to the source's log. */
public record CaptureProbes(Connectors connectors) implements ControllerNode.FollowedProbes {
    @Override
    public SourceProbe connect(Env env, SourceDef source) {
        return connectors.of(source).probe(env, source, new CaptureClient(env, source));
    }

    @Override
    public void rehearse(Env env, SourceDef source) {
        connectors.of(source).rehearseProbe(env, source);
    }
}
