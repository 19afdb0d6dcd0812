# Logs of other tools
