package io.freshet.capture.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.capture.log.PartCopy;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Part;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyJobTest {
    private static final long NANOS_PER_ADDRESS = 2000;

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.001, 1})
    void chunksSettleAtHalfASecondHoweverFewRowsAFilterPasses(double bytesPerAddress) {
        Part part = new Part(0, 0, false, List.of(new Part.Segment(1, 1)));
        CopyJob job = new CopyJob(PartCopy.start(new SplittableRandom(1), 1, part, false, false, 0), 0, 0, null);
        long nanos = 0;
        for (int chunks = 0; chunks < 10; chunks++) {
            Chunk.Range range = (Chunk.Range) Objects.requireNonNull(job.nextRange());
            long addresses = range.to() - range.from();
            nanos = addresses * NANOS_PER_ADDRESS;
            job.onRead(range, (long) (addresses * bytesPerAddress), nanos, 8 << 20);
        }
        assertThat(nanos).isBetween(400_000_000L, 500_000_000L);
    }
}
