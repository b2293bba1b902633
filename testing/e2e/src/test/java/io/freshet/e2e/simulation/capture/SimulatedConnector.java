package io.freshet.e2e.simulation.capture;

import io.freshet.connect.api.Connector;
import io.freshet.connect.api.SourceAdmin;
import io.freshet.core.Versions;

/** The connector of a model. A simulation puts its sources straight into the catalog, and drops none. */
interface SimulatedConnector extends Connector {
    @Override
    default int since() {
        return Versions.OF_THIS_BUILD.newest();
    }

    @Override
    default SourceAdmin admin() {
        throw new UnsupportedOperationException("a model takes no statements");
    }
}
