<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{HH:mm:ss.SSS} %level [%thread] %logger{0} %msg%n</pattern></encoder>
  </appender>
  <logger name="org.apache.ratis" level="WARN"/>
  <logger name="org.apache.ratis.util.JmxRegister" level="OFF"/>
  <logger name="io.loglake.catalog.service.GarbageCollector" level="WARN"/>
  <root level="INFO"><appender-ref ref="console"/></root>
</configuration>
