<configuration>
  <!-- Simulated nodes fail all the time. A replay's trace tells what happened. -->
  <root level="OFF"/>
</configuration>
