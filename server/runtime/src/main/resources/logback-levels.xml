<included>
  <!-- Below INFO, libraries print requests, with their tokens and rows. So any lower level means INFO. -->
  <variable name="allowed.OFF" value="OFF"/>
  <variable name="allowed.ERROR" value="ERROR"/>
  <variable name="allowed.WARN" value="WARN"/>
  <variable name="libraries" value="${allowed.${CENOTAPH_LIBRARY_LOG:-WARN}:-INFO}"/>
  <variable name="wordy" value="${allowed.${CENOTAPH_LIBRARY_LOG:-ERROR}:-INFO}"/>
  <logger name="dev.cenotaph" level="${CENOTAPH_LOG:-INFO}"/>
  <!-- HttpServer reports Javalin's failures itself, in one line and without the request's path. -->
  <logger name="io.javalin" level="OFF"/>
  <!-- It warns at length about every dead peer. The authority logs changes of leader itself. -->
  <logger name="org.apache.ratis.grpc" level="${wordy}"/>
  <!-- It prints a stack trace for each answer to a caller that has given up. -->
  <logger name="io.grpc.netty.shaded.io.grpc.netty.NettyServerHandler" level="${wordy}"/>
  <!-- It warns at every attempt to reach a broker. The connector reports failures itself. -->
  <logger name="org.apache.kafka" level="${wordy}"/>
  <!-- Their warnings quote paths, which may hold a row's values. The connector reports failures itself. -->
  <logger name="org.apache.iceberg" level="ERROR"/>
  <logger name="org.apache.hadoop" level="ERROR"/>
</included>
