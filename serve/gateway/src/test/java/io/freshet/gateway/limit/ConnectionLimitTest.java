package io.freshet.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    @Test
    void clientsLeaveFilesForTheGatewayItself() {
        assertThat(ConnectionLimit.of(20_000, 1024)).isEqualTo(new ConnectionLimit(384, 512));
        assertThat(ConnectionLimit.of(20_000, 1 << 20).served()).isEqualTo(20_000);
    }

    @Test
    void oneGatewayCanTakeAllOfLumensClientsUnderAUsualLimit() {
        assertThat(ConnectionLimit.of(100_000, 16_384).served()).isGreaterThan(13_000);
    }
}
