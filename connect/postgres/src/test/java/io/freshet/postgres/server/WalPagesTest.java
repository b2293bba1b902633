package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WalPagesTest {
    private static final long SEGMENT = 16 << 20;
    private final WalPages pages = new WalPages(8192, SEGMENT);

    @Test
    void aPositionJustAfterAHeaderIsTakenBackToTheEndOfThePageBefore() {
        assertThat(pages.endOfRecords(SEGMENT + 8192 + 24)).isEqualTo(SEGMENT + 8192);
        assertThat(pages.endOfRecords(SEGMENT + 40)).isEqualTo(SEGMENT);
    }

    @Test
    void theEndOfARecordThatRunsOntoAPageStays() {
        assertThat(pages.endOfRecords(SEGMENT + 8192 + 40)).isEqualTo(SEGMENT + 8192 + 40);
    }
}
