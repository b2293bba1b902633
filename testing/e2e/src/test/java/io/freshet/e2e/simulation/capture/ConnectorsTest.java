package io.freshet.e2e.simulation.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Connectors;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Versions;
import io.freshet.sim.Simulation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConnectorsTest {
    private final Simulation sim = new Simulation(1, CaptureScenario.config());
    private final Connector topics = new TopicModel(sim, Flaw.NONE);
    private final Connectors connectors = new Connectors(topics, new BinlogModel(sim, Flaw.NONE));

    @AfterEach
    void speakTheNewestVersionAgain() {
        ClusterVersion.raiseTo(Versions.OF_THIS_BUILD.newest());
    }

    @Test
    void aNewSourceNeedsAKindThatEveryNodeHas() {
        assertThat(connectors.forNewSource("topic")).isSameAs(topics);
        assertThatThrownBy(() -> connectors.forNewSource("tape")).hasMessageContaining("the kinds are binlog, topic");

        ClusterVersion.startAtOldest();

        assertThatThrownBy(() -> connectors.forNewSource("topic")).hasMessageContaining("needs cluster version");
    }
}
