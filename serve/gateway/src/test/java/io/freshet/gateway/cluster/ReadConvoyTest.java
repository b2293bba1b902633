package io.freshet.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadConvoyTest {
    private static final long MICROSECOND = 1000;

    private final ReadConvoy convoy = new ReadConvoy();

    @Test
    void oneReaderAloneIsHeardAsSoonAsItHasItsAnswer() {
        answer(ask(1, 0));
        assertThat(convoy.pauseNanos(300 * MICROSECOND, false)).isZero();
    }

    @Test
    void severalReadersAreWaitedForAndThenGivenAMomentToComeBack() {
        List<CompletableFuture<Boolean>> reads = ask(3, 0);
        assertThat(convoy.pauseNanos(200 * MICROSECOND, true)).isEqualTo(800 * MICROSECOND);
        answer(reads);
        assertThat(convoy.pauseNanos(300 * MICROSECOND, true)).isEqualTo(120 * MICROSECOND);
        assertThat(convoy.pauseNanos(420 * MICROSECOND, true)).isZero();
    }

    @Test
    void aReadThatWaitsForLongHoldsOthersUpOnlyOnce() {
        List<CompletableFuture<Boolean>> slow = ask(1, 0);
        assertThat(convoy.pauseNanos(1000 * MICROSECOND, false)).isZero();
        answer(ask(1, 2000));
        assertThat(convoy.pauseNanos(2300 * MICROSECOND, false)).isZero();

        var _ = ask(1, 3000);
        answer(slow);
        assertThat(convoy.pauseNanos(3100 * MICROSECOND, false)).isPositive();
    }

    @Test
    void aCrowdIsNotHeldUp() {
        var _ = ask(9, 0);
        assertThat(convoy.pauseNanos(MICROSECOND, false)).isZero();
    }

    private List<CompletableFuture<Boolean>> ask(int reads, long micros) {
        return Stream.generate(() -> convoy.add(new CompletableFuture<Boolean>(), micros * MICROSECOND))
                .limit(reads)
                .toList();
    }

    private static void answer(List<CompletableFuture<Boolean>> reads) {
        reads.forEach(read -> read.complete(true));
    }
}
