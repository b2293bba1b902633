package io.freshet.consensus.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.codec.Codec;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FatesTest {
    private static final TransactionId OLD = TransactionId.of(1, 5);
    private static final TransactionId OF_ANOTHER_GATEWAY = TransactionId.of(2, 5);

    private final Fates fates = new Fates();

    @Test
    void aCommitThatHasBeenForgottenIsNeverCalledAborted() {
        fates.commit(OLD);
        LongStream.rangeClosed(1, 100_000).forEach(word -> fates.commit(TransactionId.of(1, 64 * word)));
        Fates restored = restore();
        restored.bar(OLD);
        restored.bar(OF_ANOTHER_GATEWAY);
        assertThat(restored.of(OLD)).isEqualTo(Fate.FORGOTTEN);
        assertThat(restored.of(OF_ANOTHER_GATEWAY)).isEqualTo(Fate.ABORTED);
        assertThat(restored.of(TransactionId.of(1, 64 * 100_000))).isEqualTo(Fate.COMMITTED);
    }

    @Test
    void aBarOutlivesItsOwnRecord() {
        fates.bar(OLD);
        LongStream.rangeClosed(1, 100_000).forEach(word -> fates.bar(TransactionId.of(1, 64 * word)));
        assertThat(restore().isBarred(OLD)).isTrue();
        assertThat(restore().isBarred(OF_ANOTHER_GATEWAY)).isFalse();
    }

    private Fates restore() {
        Codec<Fates.Image> codec = Codec.of(Fates.Image.class);
        Fates restored = new Fates();
        restored.load(codec.decode(codec.encode(fates.image())));
        return restored;
    }
}
