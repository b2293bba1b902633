package io.freshet.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class LoggingTest {
    private static String logged(String message, Throwable failure) {
        LoggerContext context = new LoggerContext();
        LoggingEvent event = new LoggingEvent("", context.getLogger("test"), Level.ERROR, message, failure, null);
        event.setMDCPropertyMap(Map.of());
        return Logging.layout(context).doLayout(event);
    }

    @Test
    void aNameCannotForgeALine() {
        assertThat(logged("view a\nERROR forged\u001b[2J", null))
                .hasLineCount(1)
                .doesNotContain("\u001b");
    }

    @Test
    void aLibrarysMessageIsLeftOutHoweverItIsWrapped() {
        Throwable failure = catchThrowable(() -> Integer.parseInt("a row's value"));

        assertThat(logged("failed", new IllegalStateException(new CompletionException(failure))))
                .contains("Caused by: java.lang.NumberFormatException", "at java.base/java.lang.Integer.parseInt")
                .doesNotContain("a row's value");
    }

    @Test
    void aClientsErrorShowsOnlyItsCode() {
        assertThat(logged("failed", new SqlException(SqlState.UNIQUE_VIOLATION, "Key (id)=(secret) exists")))
                .contains("SQLSTATE 23505")
                .doesNotContain("secret");
    }

    @Test
    void brokenInvariantsAndSystemErrorsKeepTheirWords() {
        assertThat(logged("failed", catchThrowable(() -> Check.that(false, "key %d is negative", -1))))
                .contains("key -1 is negative");
        assertThat(logged("failed", new IOException("No space left on device"))).contains("No space left on device");
    }
}
