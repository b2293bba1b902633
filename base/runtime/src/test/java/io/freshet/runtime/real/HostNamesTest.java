package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostNamesTest {
    private static final List<InetAddress> OLD = List.of(InetAddress.ofLiteral("127.0.0.2"));
    private static final List<InetAddress> NEW = List.of(InetAddress.ofLiteral("127.0.0.3"));

    /** The name server waits for each of its answers. An empty one is a failure. */
    private final BlockingQueue<Optional<List<InetAddress>>> answers = new LinkedBlockingQueue<>();

    private final AtomicInteger questions = new AtomicInteger();
    private final HostNames names = new HostNames(name -> {
        questions.incrementAndGet();
        try {
            return answers.take().orElseThrow(() -> new UnknownHostException(name));
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    });

    @Test
    void theLastAddressServesWhileTheNameServerIsSilentAndTheNewOneOnceItAnswers() throws InterruptedException {
        answers.add(Optional.of(OLD));
        while (questions.get() < 2) {
            assertThat(names.lookUp("pod").join()).isEqualTo(OLD);
        }
        for (int i = 0; i < 100; i++) {
            assertThat(names.lookUp("pod").join()).isEqualTo(OLD);
        }
        assertThat(questions).hasValue(2);

        answers.add(Optional.of(NEW));
        while (!names.lookUp("pod").join().equals(NEW)) {
            Thread.sleep(Duration.ofMillis(1));
        }
    }

    @Test
    void onlyANameThatHasNeverHadAnAddressFails() {
        answers.add(Optional.empty());
        assertThatThrownBy(names.lookUp("unknown")::join).hasCauseInstanceOf(UnknownHostException.class);

        answers.addAll(List.of(Optional.of(OLD), Optional.empty()));
        while (questions.get() < 4) {
            assertThat(names.lookUp("pod").join()).isEqualTo(OLD);
        }
    }
}
