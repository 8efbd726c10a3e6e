# Tellers
