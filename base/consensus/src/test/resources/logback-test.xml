<!-- Watch a simulation with -Dlog=DEBUG. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%X{node} %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <appender name="errors" class="io.freshet.consensus.LoggedErrors"/>
  <logger name="io.microraft" level="ERROR">
    <appender-ref ref="errors"/>
  </logger>
  <root level="${log:-ERROR}">
    <appender-ref ref="console"/>
  </root>
</configuration>
