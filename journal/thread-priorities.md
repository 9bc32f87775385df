# Thread priorities and huge pages
