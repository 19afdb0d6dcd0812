# The web page
