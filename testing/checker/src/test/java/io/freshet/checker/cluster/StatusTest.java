package io.freshet.checker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StatusTest {
    @Test
    void namesEachGroupOfVotersThatShowsNoLeader() throws IOException {
        Status status = new Status(new ObjectMapper().readTree("""
                {"nodes": [
                  {"name": "controller-1", "role": "controller", "leader": false},
                  {"name": "controller-2", "role": "controller", "leader": false},
                  {"name": "orders-1", "role": "source", "leader": false},
                  {"name": "orders-2", "role": "source", "leader": true},
                  {"name": "store-1-1", "role": "store", "leader": true},
                  {"name": "store-2-1", "role": "store", "leader": false},
                  {"name": "worker-1", "role": "worker", "leader": false}]}
                """));

        assertThat(status.leaderless()).containsExactly("controller", "store-2");
    }
}
