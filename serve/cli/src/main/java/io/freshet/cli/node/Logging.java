package io.freshet.cli.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.PatternLayout;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.Logger;

/**
 * Sends the log to standard output, at the level in the system property {@code freshet.log}. Nodes set that to
 * {@code info}; other commands log nothing. This is code because parsing XML would slow every node's start.
 */
public final class Logging extends ContextAwareBase implements Configurator {
    static final String LEVEL_PROPERTY = "freshet.log";

    /** These become spaces, so that a user's name for something can't forge a line or steer a terminal. */
    static final String CONTROL_CHARACTER = "[\\x00-\\x1f\\x7f-\\x9f]";

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        encoder.setContext(context);
        encoder.setLayout(layout(context));
        encoder.start();
        ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
        console.setContext(context);
        console.setEncoder(encoder);
        console.start();
        // A command's log shows which links fail, and is off so that its output is only its answer. Turn it on when one
        // hangs,
        // with FRESHET_JAVA_OPTS=-Dfreshet.log=debug. There is no gain to measure, and no journal entry.
        Level level = Level.toLevel(System.getProperty(LEVEL_PROPERTY), Level.OFF);
        context.getLogger("io.freshet").setLevel(level);
        // Kafka's clients warn at each attempt to reach a broker. The sink says once what it waits for.
        context.getLogger("org.apache.kafka").setLevel(level.isGreaterOrEqual(Level.INFO) ? Level.OFF : Level.WARN);
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(level.isGreaterOrEqual(Level.WARN) ? level : Level.WARN);
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(console);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    static PatternLayout layout(LoggerContext context) {
        PatternLayout layout = new PatternLayout();
        layout.setContext(context);
        layout.getInstanceConverterMap().put("safeTrace", SafeTrace::new);
        layout.setPattern("%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z', UTC} %-5level [%thread]%X{node} %logger{0}: "
                + "%replace(%msg){'" + CONTROL_CHARACTER + "', ' '}%n%safeTrace");
        layout.start();
        return layout;
    }
}
